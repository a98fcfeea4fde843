package hotkey

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// If the escalation ended while puts continue, the queue would dissolve, and form again after many aborts.
func TestEscalationLastsWhileItPreventsConflicts(t *testing.T) {
	const itemCount, addedHash, groupDuration = 20, 0, 40 * time.Millisecond
	for name, test := range map[string]struct {
		// putItemCount items receive the puts in turn.
		putItemCount     int
		expectsExclusive bool
	}{
		"puts of many items": {itemCount - 1, true},
		"puts of one item":   {1, false}, // That item is exclusive with no escalation.
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				usage := new(UsageSet).GetUsage(1)
				runGroups := func(groupCount, putItemCount int) (isExclusive bool) {
					for groupIndex := range groupCount {
						for keyHash := range uint64(itemCount) {
							isPut := putItemCount > 0 && keyHash == uint64(1+groupIndex%putItemCount)
							usage.RecordUses([]Use{{KeyHash: keyHash, IsAdd: !isPut}}, false, time.Now())
						}
						time.Sleep(groupDuration)
						usage.RecordGroup(groupDuration)
					}
					isExclusive, _ = usage.ClassifyItem(addedHash, time.Now())
					return isExclusive
				}
				runGroups(busyWriteCount, 0)
				for keyHash := range uint64(escalationConflictCount) {
					usage.RecordAddConflict(keyHash, time.Now())
				}
				if !runGroups(1, 0) {
					t.Fatalf("%d conflicts of adds caused no escalation", escalationConflictCount)
				}
				if actual := runGroups(int(2*maxConflictPeriod/groupDuration), test.putItemCount); actual != test.expectsExclusive {
					t.Errorf("beside puts, whether an item with only adds is exclusive is %t, expected %t", actual, test.expectsExclusive)
				}
				if runGroups(int(time.Second/groupDuration), 0) {
					t.Error("an item is exclusive 1 s after the last put")
				}
			})
		})
	}
}

func TestRareItemOfACallThatDoesNotLoseIsNotAssigned(t *testing.T) {
	const olderID, newerID, payerHash uint64 = 1, 2, 3
	synctest.Test(t, func(t *testing.T) {
		var usages UsageSet
		var directory Directory
		runCall := func(queueID uint64, keyHashes ...uint64) {
			usage, uses := usages.GetUsage(queueID), make([]Use, len(keyHashes))
			for i, keyHash := range keyHashes {
				uses[i].KeyHash = keyHash
			}
			usage.RecordGroup(10 * time.Millisecond)
			usage.RecordUses(uses, false, time.Now())
			usage.AssignItems(nil, &directory, uses, directory.ListAssignments(keyHashes...), false, kv.Version(queueID), time.Now())
		}
		checkQueue := func(expectedID uint64, keyHashes ...uint64) {
			t.Helper()
			var actualID uint64
			if known := directory.ListAssignments(keyHashes...); len(known) > 0 {
				actualID = known[0].QueueID
			}
			if actualID != expectedID {
				t.Errorf("a call on %v has the queue %d, expected %d", keyHashes, actualID, expectedID)
			}
		}
		for range busyWriteCount {
			runCall(olderID, olderID)
			runCall(newerID, newerID)
		}
		runCall(olderID, olderID, payerHash)
		checkQueue(0, payerHash)
		usages.GetUsage(olderID).RecordConflict(nil)
		runCall(olderID, olderID, payerHash)
		checkQueue(0, payerHash)
		checkQueue(newerID, payerHash, newerID)
	})
}
