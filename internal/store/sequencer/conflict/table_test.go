package conflict

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func encodeKey(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }

// interval is the keys numbered from first to last.
type interval struct {
	first, last int
}

func generateConflicts(random *rand.Rand, keyCount, rangePeriod int) (intervals []interval, conflicts wire.Conflicts) {
	for range random.IntN(8) {
		first := random.IntN(keyCount)
		if random.IntN(rangePeriod) > 0 {
			intervals, conflicts = append(intervals, interval{first, first}), conflicts.Append(encodeKey(first), nil)
			continue
		}
		last := min(first+random.IntN(10)-1, keyCount-1)
		intervals, conflicts = append(intervals, interval{first, last}), conflicts.Append(encodeKey(first), encodeKey(last+1))
	}
	return intervals, conflicts
}

func TestTableMatchesNaiveModel(t *testing.T) {
	for _, test := range []struct{ keyCount, stepCount, maxVersionStep, rangeWritePeriod int }{{50, 20_000, 50_000, 4}, {2_000_000, 150_000, 100, 500}} {
		t.Run(fmt.Sprint("keys=", test.keyCount), func(t *testing.T) {
			random, table := rand.New(rand.NewPCG(1, 2)), NewTable(1000)
			version, writeVersions, verdictCounts := kv.Version(2000), make([]kv.Version, test.keyCount), map[Verdict]int{}
			for range test.stepCount {
				version += kv.Version(random.IntN(2) * random.IntN(2*test.maxVersionStep))
				table.Expire(version)
				reads, encodedReads := generateConflicts(random, test.keyCount, 20)
				writes, encodedWrites := generateConflicts(random, test.keyCount, test.rangeWritePeriod)
				readVersion := version - min(version, 1+kv.Version(random.IntN(1<<random.IntN(24))))
				if written := writeVersions[random.IntN(test.keyCount)]; written < version && random.IntN(8) == 0 {
					readVersion = written
				}
				expected, expectedIndexes := Committed, []int(nil)
				for index, read := range reads {
					if slices.ContainsFunc(writeVersions[read.first:read.last+1], func(written kv.Version) bool { return written > readVersion }) {
						expected, expectedIndexes = Conflicted, append(expectedIndexes, index)
					}
				}
				if readVersion < 1000 || version-readVersion > wire.VersionsIn(kv.TransactionLifetime) {
					expected, expectedIndexes = TooOld, nil
				}
				transactions := []wire.Transaction{{ReadVersion: readVersion, Reads: encodedReads, Writes: encodedWrites}}
				table.PrefetchKeys(transactions)
				actual, actualIndexes := table.Decide(&transactions[0], version)
				if actual != expected || !slices.Equal(actualIndexes, expectedIndexes) {
					t.Fatalf("reads %v from %d at %d: verdict %d %v; expected %d %v", reads, readVersion, version, actual, actualIndexes, expected, expectedIndexes)
				}
				verdictCounts[actual]++
				for _, write := range writes {
					for key := write.first; key <= write.last && actual == Committed; key++ {
						writeVersions[key] = version
					}
				}
			}
			if min(verdictCounts[Committed], verdictCounts[Conflicted], verdictCounts[TooOld]) < 100 {
				t.Errorf("verdict counts %v; expected at least 100 of each", verdictCounts)
			}
			if test.keyCount > generationKeyCount && int(table.points.newestNumber) < len(table.points.generations) {
				t.Error("no generation has expired")
			}
		})
	}
}

func TestHistoryBeyondTheMemoryBoundIsTooOld(t *testing.T) {
	table, padding := NewTable(1), make([]byte, kv.MaxKeySize)
	version := kv.Version(2)
	for ; version < 2+maxRangeLogBytes/kv.MaxKeySize; version++ {
		key := encodeKey(int(version))
		table.Decide(&wire.Transaction{ReadVersion: version - 1, Writes: wire.Conflicts(nil).Append(key, append(key, padding...))}, version)
		table.Expire(version)
	}
	verdict, _ := table.Decide(&wire.Transaction{ReadVersion: 1, Reads: wire.Conflicts(nil).Append(encodeKey(2), nil)}, version)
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
			table, version := NewTable(1), kv.Version(1)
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
				if actual, readIndexes := table.Decide(&transaction, version); actual != step.expected || (actual == Conflicted) != (len(readIndexes) > 0) {
					t.Fatalf("step %d: verdict %d %v; expected %d", i, actual, readIndexes, step.expected)
				}
			}
		})
	}
}

// BenchmarkDecide runs batches of eight transactions that read and write five random
// 32-byte keys, with versions spaced for 150,000 a second and a full history.
func BenchmarkDecide(b *testing.B) {
	for _, readAgeMillis := range []kv.Version{10, 1000, 4900} {
		b.Run(fmt.Sprintf("read_age=%dms", readAgeMillis), func(b *testing.B) {
			table, version, key := NewTable(1), kv.Version(10_000_000), make([]byte, 32)
			transactions := make([]wire.Transaction, 8)
			decideNext := func() {
				version += 53
				table.Expire(version)
				for i := range transactions {
					keys := transactions[i].Reads[:0]
					for range 5 {
						binary.LittleEndian.PutUint64(key[4:], rand.Uint64())
						keys = keys.Append(key, nil)
					}
					transactions[i] = wire.Transaction{ReadVersion: version - 1000*readAgeMillis, Reads: keys, Writes: keys}
				}
				table.PrefetchKeys(transactions)
				for i := range transactions {
					if verdict, _ := table.Decide(&transactions[i], version); verdict != Committed {
						b.Fatalf("verdict %d", verdict)
					}
				}
			}
			for range 200_000 {
				decideNext()
			}
			b.ReportAllocs()
			for b.Loop() {
				decideNext()
			}
			b.ReportMetric(80*float64(b.N)/b.Elapsed().Seconds(), "keys/s")
		})
	}
}

func TestReservationCoversASlowRetry(t *testing.T) {
	const fastInterval, slowInterval = 10_000, 400_000 // microseconds
	table, key := NewTable(1), wire.Conflicts{}.Append(encodeKey(1), nil)
	for version := kv.Version(slowInterval + fastInterval); version <= 4*slowInterval; version += fastInterval {
		table.Expire(version)
		table.Decide(&wire.Transaction{ReadVersion: version - 1, Writes: key}, version)
		if version%slowInterval == 0 {
			if verdict, _ := table.Decide(&wire.Transaction{ReadVersion: version - slowInterval, ReservationID: 1, Reads: key, Writes: key}, version); verdict == Committed {
				return
			}
		}
	}
	t.Error("a transaction that retries every 400 ms did not commit in three attempts")
}

func TestReservationCoversKeysThatHaveNotConflicted(t *testing.T) {
	const keyCount = 5000
	table := NewTable(1)
	var reads wire.Conflicts
	for i := range keyCount {
		reads = reads.Append(fmt.Append(nil, i), nil)
	}
	for attempt := 1; attempt <= fullReservationAttemptCount+1; attempt++ {
		// Another transaction writes a different key during each attempt.
		version := kv.Version(10 * attempt)
		table.Decide(&wire.Transaction{ReadVersion: version, Writes: wire.Conflicts{}.Append(fmt.Append(nil, keyCount-attempt), nil)}, version+1)
		verdict, _ := table.Decide(&wire.Transaction{ReadVersion: version, ReservationID: 1, Reads: reads}, version+2)
		if (verdict == Committed) != (attempt > fullReservationAttemptCount) {
			t.Fatalf("attempt %d has verdict %d, expected only attempt %d to commit", attempt, verdict, fullReservationAttemptCount+1)
		}
	}
	if set := &table.reservations; set.keyCount != 0 || len(set.byKey) != 0 {
		t.Errorf("keyCount is %d and byKey has %d entries after the commit, expected 0", set.keyCount, len(set.byKey))
	}
}
