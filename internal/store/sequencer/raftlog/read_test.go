package raftlog

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// OpenWithEntries is Open with the whole content as one Update.
func OpenWithEntries(fs vfs.FS, directory string) (*Log, Update, error) {
	log, content, err := Open(fs, directory)
	whole := Update{HardState: content.HardState, Snapshot: content.Snapshot, Claims: content.Claims}
	if err == nil {
		whole.Entries, err = listEntries(log, content.Snapshot.GetMetadata().GetIndex()+1, content.LastIndex)
	}
	return log, whole, err
}

func listEntries(log *Log, firstIndex, lastIndex uint64) (entries []*raftpb.Entry, err error) {
	err = log.ReadEntries(firstIndex, lastIndex, func(entry *raftpb.Entry) error {
		entries = append(entries, entry)
		return nil
	})
	return entries, err
}

func buildEntries(term, firstIndex, count uint64) (entries []*raftpb.Entry) {
	for index := range count {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(firstIndex + index), Data: make([]byte, segmentSize/4)})
	}
	return entries
}

func requireNoErrors(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestOpenLogReturnsTheLastWriteOfEachEntry(t *testing.T) {
	random, log := rand.New(rand.NewPCG(1, 2)), New(vfs.NewMem(), testDirectory)
	var current Update
	for range 1000 {
		var update Update
		update, current = generateUpdate(random, current)
		requireNoErrors(t, log.Write(&update))
		first := random.IntN(len(current.Entries) + 1)
		expected := current.Entries[first:][:random.IntN(len(current.Entries)-first+1)]
		firstIndex := current.Snapshot.GetMetadata().GetIndex() + 1 + uint64(first)
		entries, err := listEntries(log, firstIndex, firstIndex+uint64(len(expected))-1)
		if actual := describeContent(Update{Entries: entries}); err != nil || actual != describeContent(Update{Entries: expected}) {
			t.Fatalf("entries %s, error %v; expected %s", actual, err, describeContent(Update{Entries: expected}))
		}
	}
	requireNoErrors(t, log.Close())
}

func TestDamagedFrameDoesNotExposeTheEntryThatItReplaced(t *testing.T) {
	log := New(vfs.NewMem(), testDirectory)
	requireNoErrors(t, log.Write(&Update{Snapshot: buildSnapshot(1), IsReset: true, Entries: buildEntries(1, 2, 1)}),
		log.Write(&Update{Entries: buildEntries(2, 2, 1)}), log.Write(&Update{Entries: buildEntries(2, 3, 2)}))
	file, err := log.fs.OpenReadWrite(log.getPath(1), vfs.WriteCategoryUnspecified)
	requireNoErrors(t, err)
	_, err = file.WriteAt([]byte{0xFF}, segmentSize*3/8)
	requireNoErrors(t, err, file.Close())
	if entries, err := listEntries(log, 2, 2); !errors.Is(err, ErrCorrupt) {
		t.Errorf("entries %s, error %v; expected ErrCorrupt", describeContent(Update{Entries: entries}), err)
	}
	requireNoErrors(t, log.Close())
}

func TestStagedEntriesCountOnlyAfterTheirReset(t *testing.T) {
	const stagedIndex = 1000
	log := New(vfs.NewMem(), testDirectory)
	stageEntries := func(term uint64) {
		for _, entry := range buildEntries(term, stagedIndex+1, 10) {
			requireNoErrors(t, log.Write(&Update{IsStaged: true, Entries: []*raftpb.Entry{entry}}))
		}
	}
	reopenAndExpect := func(expected Update) {
		t.Helper()
		requireNoErrors(t, log.Close())
		reopened, content, err := OpenWithEntries(log.fs, testDirectory)
		if err != nil || describeContent(content) != describeContent(expected) {
			t.Fatalf("content %s, error %v; expected %s", describeContent(content), err, describeContent(expected))
		}
		log = reopened
	}
	first := Update{HardState: HardState{Term: 1}, Snapshot: buildSnapshot(1), IsReset: true, Entries: buildEntries(1, 2, 1)}
	requireNoErrors(t, log.Write(&first))
	stageEntries(2)
	reopenAndExpect(first)

	requireNoErrors(t, log.Write(&Update{Entries: buildEntries(1, 3, 1)}), log.Write(&Update{Entries: buildEntries(1, 4, 4)}))
	reopenAndExpect(Update{Snapshot: first.Snapshot, Entries: buildEntries(1, 2, 6)})
	requireNoErrors(t, log.Write(&Update{Snapshot: buildSnapshot(6)}))
	expectMaxSegmentCount(t, log.fs, 3)

	stageEntries(3)
	reopenAndExpect(Update{Snapshot: buildSnapshot(6), Entries: buildEntries(1, 7, 1)})
	stageEntries(4)
	reset := Update{HardState: HardState{Term: 4}, Snapshot: buildSnapshot(stagedIndex), IsReset: true, Entries: buildEntries(4, stagedIndex+11, 1)}
	requireNoErrors(t, log.Write(&reset))
	reset.Entries = buildEntries(4, stagedIndex+1, 11)
	reopenAndExpect(reset)
	requireNoErrors(t, log.Close())
}

func TestLongLogIsDeletedOverSeveralWrites(t *testing.T) {
	const segmentCount = 2 * maxDeletionsPerWrite
	log := New(vfs.NewMem(), testDirectory)
	requireNoErrors(t, log.Write(&Update{Snapshot: buildSnapshot(1), IsReset: true}))
	for index := range uint64(segmentCount) {
		requireNoErrors(t, log.Write(&Update{Entries: buildEntries(1, 2+3*index, 3)}))
	}
	expected := Update{Snapshot: buildSnapshot(3 * segmentCount)}
	requireNoErrors(t, log.Write(&expected), log.Close())
	if names, err := log.fs.List(testDirectory); err != nil || len(names) < segmentCount-maxDeletionsPerWrite {
		t.Errorf("%d segments remain after one write, error %v", len(names), err)
	}
	expected.Entries = buildEntries(1, 3*segmentCount+1, 1)
	log, content, err := OpenWithEntries(log.fs, testDirectory)
	if err != nil || describeContent(content) != describeContent(expected) {
		t.Fatalf("content %s, error %v; expected %s", describeContent(content), err, describeContent(expected))
	}
	requireNoErrors(t, log.Write(&Update{}), log.Close())
	expectMaxSegmentCount(t, log.fs, 2)
}

// Each Open fails at a later removal, and the power then fails, until one Open completes.
func TestOpenDeletesStagedSegmentsWithoutTheirReset(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	log := New(disk, testDirectory)
	first := Update{HardState: HardState{Term: 1}, Snapshot: buildSnapshot(1), IsReset: true, Entries: buildEntries(1, 2, 1)}
	requireNoErrors(t, log.Write(&first))
	for range 3 {
		for _, entry := range buildEntries(2, 1001, 40) {
			requireNoErrors(t, log.Write(&Update{IsStaged: true, Entries: []*raftpb.Entry{entry}}))
		}
		requireNoErrors(t, log.Close())
		var content Update
		err := error(errorfs.ErrInjected)
		for allowedCount := 0; errors.Is(err, errorfs.ErrInjected); allowedCount++ {
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			removalCount := 0
			log, content, err = OpenWithEntries(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpRemove {
					removalCount++
					if removalCount > allowedCount {
						return errorfs.ErrInjected
					}
				}
				return nil
			})), testDirectory)
		}
		if err != nil || describeContent(content) != describeContent(first) {
			t.Fatalf("content %s, error %v; expected %s", describeContent(content), err, describeContent(first))
		}
		expectMaxSegmentCount(t, disk, 1)
	}
	requireNoErrors(t, log.Close())
}
