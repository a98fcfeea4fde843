package conflict

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestDurationOfAReservationInAdvance(t *testing.T) {
	const interval, startVersion = 10 * time.Millisecond, kv.Version(10_000_000)
	keepID := func(id uint64) uint64 { return id }
	for name, test := range map[string]struct {
		readVersionAge time.Duration
		// getNextID, unless nil, yields the id of a request for another key in each interval. The first of those has a new id.
		getNextID        func(uint64) uint64
		expectedDuration time.Duration
	}{
		"stopped writer":              {time.Millisecond, nil, advanceReservationDuration},
		"slow network":                {150 * time.Millisecond, nil, 600 * time.Millisecond},
		"request from before a pause": {3 * time.Second, nil, priorityRetention},
		"writer that goes on":         {time.Millisecond, kv.GetNextReservationID, priorityRetention},
		"writer that is blocked":      {time.Millisecond, keepID, interval + advanceReservationDuration},
	} {
		t.Run(name, func(t *testing.T) {
			table, version, id := NewTable(1, ampleBytes), startVersion, uint64(1)
			reserveKey := func(id uint64, key wire.Conflicts) {
				readVersion := version - wire.VersionsIn(test.readVersionAge)
				decideTransaction(table, &wire.Transaction{ReadVersion: readVersion, ReservationID: id, IsReservation: true, Reads: key}, version)
			}
			key, otherKey := wire.Conflicts{}.Append(encodeKey(1), nil), wire.Conflicts{}.Append(encodeKey(2), nil)
			table.Expire(version)
			reserveKey(id, key)
			id = kv.GetNextReservationID(id)
			var duration time.Duration
			for verdict := Conflicted; verdict == Conflicted && duration < 2*priorityRetention; {
				duration, version = duration+interval, version+wire.VersionsIn(interval)
				table.Expire(version)
				if test.getNextID != nil {
					reserveKey(id, otherKey)
					id = test.getNextID(id)
				}
				verdict, _ = decideTransaction(table, &wire.Transaction{ReadVersion: version - 1, Writes: key}, version)
			}
			if duration != test.expectedDuration {
				t.Errorf("the key was reserved for %v, expected %v", duration, test.expectedDuration)
			}
		})
	}
}

// A queue skips the id of a group that it does not commit.
func TestCommitEndsEarlierReservationsAcrossASkippedID(t *testing.T) {
	const firstNumber uint32 = 1<<24 - 2 // The ids wrap around.
	table := NewTable(1, ampleBytes)
	getID := func(index int) uint64 { return kv.GetReservationID(7, firstNumber+uint32(index)) }
	getKey := func(index int) wire.Conflicts { return wire.Conflicts{}.Append(encodeKey(index), nil) }
	for _, index := range []int{0, 3} {
		decideTransaction(table, &wire.Transaction{ReadVersion: 1, ReservationID: getID(index), IsReservation: true, Reads: getKey(index)}, 2)
	}
	decideTransaction(table, &wire.Transaction{ReadVersion: 1, ReservationID: getID(2)}, 2)
	for index, expected := range map[int]Verdict{0: Committed, 3: Conflicted} {
		if actual, _ := decideTransaction(table, &wire.Transaction{ReadVersion: 1, Writes: getKey(index)}, 2); actual != expected {
			t.Errorf("a write of the key of reservation %d has verdict %d, expected %d", index, actual, expected)
		}
	}
	table.Expire(2 + wire.VersionsIn(priorityRetention))
	if set := &table.reservations; len(set.byID)+len(set.bySeries)+len(set.byKey) > 0 {
		t.Errorf("the reservations are %+v after priorityRetention, expected none", set)
	}
}
