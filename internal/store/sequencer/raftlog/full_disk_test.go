package raftlog_test

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// startLog returns a log with a snapshot at index 1, on a new disk.
func startLog(t *testing.T, directory string) (*storetest.Disk, *raftlog.Log) {
	disk := storetest.NewDisk()
	log := raftlog.New(disk, directory)
	snapshot := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1))}}
	if err := log.Write(&raftlog.Update{Snapshot: snapshot, IsReset: true}); err != nil {
		t.Fatal(err)
	}
	return disk, log
}

// A segment's last frame extends the file. The disk has space for the frame, but not for the padding of its last page.
func TestOpenNeedsNoFreeSpaceAfterAShortWrite(t *testing.T) {
	const directory, segmentSize = "/sequencer", 512 << 10
	disk, log := startLog(t, directory)
	disk.SetFreeBytes(1024)
	err := log.Write(&raftlog.Update{Entries: []*raftpb.Entry{{Index: new(uint64(2)), Data: make([]byte, segmentSize)}}})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Write returned %v, expected ENOSPC", err)
	}
	reopened, content, err := raftlog.OpenWithEntries(disk, directory)
	if err != nil || len(content.Entries) != 1 {
		t.Fatalf("Open returned %d entries, error %v; expected 1 entry", len(content.Entries), err)
	}
	if err := errors.Join(log.Close(), reopened.Close()); err != nil {
		t.Fatal(err)
	}
	_, content, err = raftlog.OpenWithEntries(disk.CloneAfterPowerLoss(nil), directory)
	if err != nil || len(content.Entries) != 1 {
		t.Errorf("%d entries after a power loss, error %v; expected 1 entry", len(content.Entries), err)
	}
}

// The disk is full only while the second segment is prepared in the background.
func TestWriteSucceedsOnceTheDiskHasFreeSpaceAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directory, entryBytes = "/sequencer", 150 << 10
		disk, log := startLog(t, directory)
		freeBytesByWrite := []int{0, 0, 0, storetest.DefaultFreeBytes, storetest.DefaultFreeBytes}
		for i, freeBytes := range freeBytesByWrite {
			disk.SetFreeBytes(freeBytes)
			if err := log.Write(&raftlog.Update{Entries: []*raftpb.Entry{{Index: new(uint64(2 + i)), Data: make([]byte, entryBytes)}}}); err != nil {
				t.Fatalf("write %d, with %d free bytes, returned %v", i, freeBytes, err)
			}
			synctest.Wait()
		}
		_, content, err := raftlog.OpenWithEntries(disk.CloneAfterPowerLoss(nil), directory)
		if err != nil || len(content.Entries) != len(freeBytesByWrite) {
			t.Errorf("%d entries after a power loss, error %v; expected %d", len(content.Entries), err, len(freeBytesByWrite))
		}
	})
}
