package conflict

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func encodeKey(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }

// ampleBytes is a memory limit that no test reaches.
const ampleBytes = 1 << 30

func decideTransaction(table *Table, transaction *wire.Transaction, version kv.Version) (Verdict, []int) {
	prepared := Seed(1).PrepareTransactions([]wire.Transaction{*transaction})
	table.PrefetchKeys(prepared)
	return table.Decide(&prepared[0], version)
}

func TestHistoryBeyondTheMemoryBoundIsTooOld(t *testing.T) {
	table, padding := NewTable(1, ampleBytes), make([]byte, kv.MaxKeySize)
	version := kv.Version(2)
	for ; version < 2+maxRangeLogBytes/kv.MaxKeySize; version++ {
		key := encodeKey(int(version))
		decideTransaction(table, &wire.Transaction{ReadVersion: version - 1, Writes: wire.Conflicts(nil).Append(key, append(key, padding...))}, version)
		table.Expire(version)
	}
	verdict, _ := decideTransaction(table, &wire.Transaction{ReadVersion: 1, Reads: wire.Conflicts(nil).Append(encodeKey(2), nil)}, version)
	if verdict != TooOld || table.ranges.byteCount > maxRangeLogBytes {
		t.Errorf("verdict %d with %d bytes of history; expected TooOld", verdict, table.ranges.byteCount)
	}
}

func TestReservations(t *testing.T) {
	type step struct {
		reservationID uint64
		keys          string
		isStale       bool
		delay         kv.Version
		expected      Verdict
	}
	timeout := wire.VersionsIn(reservationDuration)
	for name, steps := range map[string][]step{
		"blocks other writers until it commits": {{1, "a", true, 1, Conflicted}, {0, "a", false, 1, Conflicted}, {0, "b", false, 1, Committed}, {1, "a", false, 1, Committed}, {0, "a", false, 1, Committed}},
		"expires":                               {{1, "a", true, 1, Conflicted}, {0, "a", false, timeout - 1, Conflicted}, {0, "a", false, 1, Committed}},
		"oldest wins a cycle":                   {{1, "a", true, 1, Conflicted}, {2, "b", true, 1, Conflicted}, {2, "ab", false, 1, Conflicted}, {1, "ab", false, 1, Committed}, {2, "ab", false, 1, Committed}},
		"keeps its age after it expires":        {{1, "a", true, 1, Conflicted}, {2, "a", true, timeout, Conflicted}, {1, "a", true, 1, Conflicted}, {2, "a", false, 1, Conflicted}, {1, "a", false, 1, Committed}},
		"does not excuse a stale read":          {{1, "a", true, 1, Conflicted}, {1, "a", true, 1, Conflicted}},
	} {
		t.Run(name, func(t *testing.T) {
			table, version := NewTable(1, ampleBytes), kv.Version(1)
			for i, step := range append([]step{{0, "ab", false, 1, Committed}}, steps...) {
				transaction := wire.Transaction{ReadVersion: version, ReservationID: step.reservationID}
				version += step.delay
				if step.isStale {
					transaction.ReadVersion = 1
				}
				for _, key := range []byte(step.keys) {
					transaction.Reads = transaction.Reads.Append([]byte{key}, nil)
				}
				transaction.Writes = transaction.Reads
				table.Expire(version)
				if actual, readIndexes := decideTransaction(table, &transaction, version); actual != step.expected || (actual == Conflicted) != (len(readIndexes) > 0) {
					t.Fatalf("step %d: verdict %d %v; expected %d", i, actual, readIndexes, step.expected)
				}
			}
		})
	}
}

func TestReservationCoversASlowRetry(t *testing.T) {
	const fastInterval, slowInterval = 10_000, 400_000 // microseconds
	table, key := NewTable(1, ampleBytes), wire.Conflicts{}.Append(encodeKey(1), nil)
	for version := kv.Version(slowInterval + fastInterval); version <= 4*slowInterval; version += fastInterval {
		table.Expire(version)
		decideTransaction(table, &wire.Transaction{ReadVersion: version - 1, Writes: key}, version)
		if version%slowInterval == 0 {
			if verdict, _ := decideTransaction(table, &wire.Transaction{ReadVersion: version - slowInterval, ReservationID: 1, Reads: key, Writes: key}, version); verdict == Committed {
				return
			}
		}
	}
	t.Error("a transaction that retries every 400 ms did not commit in three attempts")
}

func TestReservationCoversKeysThatHaveNotConflicted(t *testing.T) {
	const keyCount = 5000
	table := NewTable(1, ampleBytes)
	var reads wire.Conflicts
	for i := range keyCount {
		reads = reads.Append(fmt.Append(nil, i), nil)
	}
	for attempt := 1; attempt <= fullReservationAttemptCount+1; attempt++ {
		// Another transaction writes a different key during each attempt.
		version := kv.Version(10 * attempt)
		decideTransaction(table, &wire.Transaction{ReadVersion: version, Writes: wire.Conflicts{}.Append(fmt.Append(nil, keyCount-attempt), nil)}, version+1)
		verdict, _ := decideTransaction(table, &wire.Transaction{ReadVersion: version, ReservationID: 1, Reads: reads}, version+2)
		if (verdict == Committed) != (attempt > fullReservationAttemptCount) {
			t.Fatalf("attempt %d has verdict %d, expected only attempt %d to commit", attempt, verdict, fullReservationAttemptCount+1)
		}
	}
	if set := &table.reservations; set.keyCount != 0 || len(set.byKey) != 0 {
		t.Errorf("keyCount is %d and byKey has %d entries after the commit, expected 0", set.keyCount, len(set.byKey))
	}
}

func TestRangeReadBeforeDroppedKeysIsTooOld(t *testing.T) {
	table, rangeRead := NewTable(1, 1), wire.Conflicts{}.Append(encodeKey(0), encodeKey(2))
	decideTransaction(table, &wire.Transaction{ReadVersion: 1, Writes: wire.Conflicts{}.Append(encodeKey(1), nil)}, 2)
	table.Expire(3)
	for readVersion, expected := range map[kv.Version]Verdict{1: TooOld, 2: Committed} {
		reader := wire.Transaction{ReadVersion: readVersion, Reads: rangeRead}
		if actual, _ := decideTransaction(table, &reader, 3); actual != expected {
			t.Errorf("read version %d: verdict %d, expected %d", readVersion, actual, expected)
		}
	}
}
