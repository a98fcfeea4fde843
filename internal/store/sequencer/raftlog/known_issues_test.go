package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/durable"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestOnlyCopyDetectsADamagedLastFrameAfterPowerLoss(t *testing.T) {
	loop := eventloop.NewPortable()
	defer loop.Close()
	disk, result := eventloop.NewDisk(loop), make(chan error, 1)
	defer disk.Close()
	fs := vfs.NewCrashableMem()
	log := New(fs, testDirectory)
	for _, update := range []*Update{
		{Snapshot: buildSnapshot(1), IsReset: true, IsOnlyCopy: true},
		{Entries: []*raftpb.Entry{{Index: new(uint64(2)), Data: []byte("record")}}, IsOnlyCopy: true},
	} {
		log.StartWrite(disk, update, func(err error) { result <- err })
		laminatest.RequireNoError(t, <-result)
	}
	crashed := New(fs.CrashClone(vfs.CrashCloneCfg{}), testDirectory)
	content, err := durable.ReadFile(crashed.fs, crashed.getPath(1))
	laminatest.RequireNoError(t, errors.Join(err, log.Close()))
	damaged := bytes.Replace(content, []byte("record"), []byte("Record"), 1) // one flipped bit
	err = reopenWithFile(t, crashed, crashed.getPath(1), damaged)
	laminatest.LogExpectedFailure(t, err == nil && !bytes.Equal(damaged, content),
		fmt.Sprintf("Open returned error %v with a flipped bit in the last synced frame, expected ErrCorrupt", err))
}
