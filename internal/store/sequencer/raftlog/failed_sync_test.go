package raftlog_test

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// After a failed sync, Linux keeps the pages readable but never writes them.
func TestFrameReadAfterAFailedSyncSurvivesPowerLoss(t *testing.T) {
	const directory = "/sequencer"
	disk := storetest.NewDisk()
	log := raftlog.New(disk, directory)
	snapshot := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1))}}
	if err := log.Write(&raftlog.Update{HardState: raftlog.HardState{Term: 1}, Snapshot: snapshot, IsReset: true}); err != nil {
		t.Fatal(err)
	}
	disk.InjectErrors(func(operation storetest.Operation, _ string) bool { return operation == storetest.OperationSync })
	if err := log.Write(&raftlog.Update{HardState: raftlog.HardState{Term: 2}}); err == nil {
		t.Fatal("Write succeeded although its sync failed")
	}
	disk.InjectErrors(nil)
	reopened, reported, err := raftlog.Open(disk, directory)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(log.Close(), reopened.Close()); err != nil {
		t.Fatal(err)
	}
	if _, durable, err := raftlog.Open(disk.CloneAfterPowerLoss(nil), directory); err != nil || durable.Term != reported.Term {
		t.Errorf("term %d after a power loss, error %v; Open had reported term %d", durable.Term, err, reported.Term)
	}
}
