package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
)

const testDirectory = "/data/sequencer"

func buildSnapshot(index uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index}}
}

func describeContent(content Update) string {
	description := fmt.Sprint(content.HardState, content.Snapshot.GetMetadata().GetIndex())
	for _, entry := range content.Entries {
		description += fmt.Sprintf(" %d/%d/%x", entry.GetIndex(), entry.GetTerm(), xxh3.Hash(entry.GetData()))
	}
	return description
}

// generateUpdate returns an update that appends, overwrites, compacts or resets, and its result.
func generateUpdate(random *rand.Rand, current Update) (update, result Update) {
	update.HardState = HardState{current.Term + 1, random.Uint64(), random.Uint64()}
	baseIndex, entries := current.Snapshot.GetMetadata().GetIndex(), current.Entries
	entryCount := random.IntN(4)
	switch choice := random.IntN(30); {
	case choice == 0 || current.Snapshot == nil:
		baseIndex, entries = baseIndex+1+random.Uint64N(20), nil
		update.Snapshot, update.IsReset = buildSnapshot(baseIndex), true
	case choice < 5:
		count := random.IntN(len(entries) + 1)
		baseIndex, entries = baseIndex+uint64(count), entries[count:]
		update.Snapshot = buildSnapshot(baseIndex)
	case choice < 8:
		entries, entryCount = entries[:random.IntN(len(entries)+1)], entryCount+1
	}
	for i := range entryCount {
		// Segments are filled with zeros, so the loss of a block of zeros would be invisible.
		data := slices.Repeat([]byte{byte(1 + random.IntN(255))}, random.IntN(segmentSize/8))
		update.Entries = append(update.Entries, &raftpb.Entry{Term: new(update.Term), Index: new(baseIndex + uint64(len(entries)+i+1)), Data: data})
	}
	return update, Update{HardState: update.HardState, Snapshot: buildSnapshot(baseIndex), Entries: slices.Concat(entries, update.Entries)}
}

func TestWritesAreAtomicAndDurable(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	var acknowledged, attempted Update
	for round := range 300 {
		var remainingOperations atomic.Int64
		var failedOperation atomic.Pointer[errorfs.Op]
		isErrorPersistent := round%2 == 0
		log, content, err := OpenWithEntries(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if remainingOperations.Add(-1) == 0 {
				failedOperation.Store(&operation)
				return errorfs.ErrInjected
			}
			if failed := failedOperation.Load(); isErrorPersistent && failed != nil && *failed == operation {
				return errorfs.ErrInjected
			}
			return nil
		})), testDirectory)
		if actual := describeContent(content); err != nil || (actual != describeContent(acknowledged) && actual != describeContent(attempted)) {
			t.Fatalf("content %s, error %v; expected %s", actual, err, describeContent(acknowledged))
		}
		remainingOperations.Store(1 + random.Int64N(60))
		// No Write fails if a transient error hits the preparation of a segment, since that is repeated.
		for acknowledged = content; err == nil && remainingOperations.Load() > -60; {
			var update Update
			update, attempted = generateUpdate(random, acknowledged)
			err = log.Write(&update)
			if err == nil {
				acknowledged = attempted
			}
		}
		if isErrorPersistent && err == nil {
			t.Fatalf("no Write failed, although each %+v did", *failedOperation.Load())
		}
		if err := log.Close(); err != nil {
			t.Fatal(err)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
	}
	// The count of needed segments depends on which operations failed, and so on the scheduling of createSegment.
	// After a snapshot beyond every entry, only the current segment and its prepared successor may remain.
	log, _, err := Open(disk, testDirectory)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(log.Write(&Update{Snapshot: buildSnapshot(1 << 40)}), log.Close()); err != nil {
		t.Fatal(err)
	}
	expectMaxSegmentCount(t, disk, 2)
}

func expectMaxSegmentCount(t *testing.T, disk vfs.FS, maxCount int) {
	t.Helper()
	if names, err := disk.List(testDirectory); err != nil || len(names) > maxCount {
		t.Fatalf("the segments %q remain, error %v; expected compaction to leave at most %d", names, err, maxCount)
	}
}

func TestPartialCompactionDeletesSegments(t *testing.T) {
	const retainedEntryCount = 8 // They span at most 4 segments, and another is being prepared.
	log := New(vfs.NewMem(), testDirectory)
	err := log.Write(&Update{Snapshot: buildSnapshot(retainedEntryCount), IsReset: true})
	for index := uint64(retainedEntryCount + 1); index < 60 && err == nil; index++ {
		update := Update{Entries: []*raftpb.Entry{{Index: new(index), Data: make([]byte, segmentSize/4)}}}
		update.Snapshot = buildSnapshot(max(retainedEntryCount, index-retainedEntryCount))
		err = log.Write(&update)
		expectMaxSegmentCount(t, log.fs, 5)
	}
	if err := errors.Join(err, log.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestDamageIsDetected(t *testing.T) {
	overwriteByte := func(segment uint64, offset int64) func(*Log) error {
		return func(l *Log) error {
			file, err := l.fs.OpenReadWrite(l.getPath(segment), vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = file.WriteAt([]byte{0xFF}, offset)
			return errors.Join(err, file.Close())
		}
	}
	for name, damage := range map[string]func(*Log) error{
		"first frame":                 overwriteByte(1, firstFrameOffset),
		"salt of the first segment":   overwriteByte(1, 0),
		"salt of the last segment":    overwriteByte(3, 0),
		"payload":                     overwriteByte(2, 1000),
		"length in the last segment":  overwriteByte(3, firstFrameOffset+lengthOffset+3),
		"payload in the last segment": overwriteByte(3, 1000),
		"first segment missing":       func(l *Log) error { return l.fs.Remove(l.getPath(1)) },
		"middle segment missing":      func(l *Log) error { return l.fs.Remove(l.getPath(2)) },
	} {
		t.Run(name, func(t *testing.T) {
			log := New(vfs.NewMem(), testDirectory)
			err := log.Write(&Update{Snapshot: buildSnapshot(1), IsReset: true})
			for index := range uint64(11) {
				err = errors.Join(err, log.Write(&Update{Entries: []*raftpb.Entry{{Index: new(index + 2), Data: make([]byte, segmentSize/4)}}}))
			}
			err = errors.Join(err, log.Close(), damage(log))
			if err != nil {
				t.Fatal(err)
			}
			if _, _, err := Open(log.fs, testDirectory); !errors.Is(err, ErrCorrupt) {
				t.Errorf("error %v; expected ErrCorrupt", err)
			}
		})
	}
}
