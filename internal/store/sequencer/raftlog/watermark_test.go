package raftlog

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/platform/durable"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// writeFrames returns a closed Log with three frames, and the content of its segment after each.
func writeFrames(t *testing.T, isOnlyCopy bool) (log *Log, contents [3][]byte) {
	loop := eventloop.NewPortable()
	defer loop.Close()
	disk, result := eventloop.NewDisk(loop), make(chan error, 1)
	defer disk.Close()
	log = New(vfs.NewMem(), testDirectory)
	for i := range contents {
		update := Update{Entries: []*raftpb.Entry{{Index: new(uint64(i + 2)), Data: []byte("record")}}, IsOnlyCopy: isOnlyCopy}
		if i == 0 {
			update.Snapshot, update.IsReset = buildSnapshot(1), true
		}
		log.StartWrite(disk, &update, func(err error) { result <- err })
		writeError := <-result
		content, err := durable.ReadFile(log.fs, log.getPath(1))
		if err := errors.Join(writeError, err); err != nil {
			t.Fatal(err)
		}
		contents[i] = content
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	return log, contents
}

func reopenWithFile(t *testing.T, log *Log, path string, content []byte) error {
	if err := durable.WriteFile(log.fs, path, bytes.Clone(content)); err != nil {
		t.Fatal(err)
	}
	_, _, err := Open(log.fs, testDirectory)
	return err
}

func TestTruncatedSegmentIsCorrupt(t *testing.T) {
	log, contents := writeFrames(t, false)
	if err := reopenWithFile(t, log, log.getPath(2), buildEmptySegment(1)[:4096]); err != nil {
		t.Errorf("error %v after an interrupted creation of a segment", err)
	}
	if err := reopenWithFile(t, log, log.getPath(1), contents[2][:bytes.LastIndex(contents[2], []byte(saltedMagic))]); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error %v; expected ErrCorrupt", err)
	}
}

func TestOnlyCopyDetectsAnyLossOfItsLastFrame(t *testing.T) {
	log, contents := writeFrames(t, true)
	flipped := bytes.Clone(contents[2])
	flipped[bytes.LastIndex(flipped, []byte("record"))] ^= 1
	for name, content := range map[string][]byte{
		"flipped bit": flipped,
		"older copy":  contents[1],
		"empty file":  nil,
	} {
		if err := reopenWithFile(t, log, log.getPath(1), content); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error %v; expected ErrCorrupt", name, err)
		}
	}
	if err := reopenWithFile(t, log, log.getPath(1), contents[2]); err != nil {
		t.Errorf("error %v with the intact segment", err)
	}
}

func TestNewLogRemovesTheWatermark(t *testing.T) {
	previous, _ := writeFrames(t, true)
	log := New(previous.fs, testDirectory)
	writeError := errors.Join(log.Write(&Update{Snapshot: buildSnapshot(1), IsReset: true}), log.Close())
	if _, _, err := Open(log.fs, testDirectory); err != nil || writeError != nil {
		t.Errorf("errors %v and %v", writeError, err)
	}
}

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
	if err := reopenWithFile(t, crashed, crashed.getPath(1), damaged); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error %v with a flipped bit in the last synced frame; expected ErrCorrupt", err)
	}
}
