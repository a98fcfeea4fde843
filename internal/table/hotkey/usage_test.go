package hotkey

import (
	"testing"
	"testing/synctest"
	"time"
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
