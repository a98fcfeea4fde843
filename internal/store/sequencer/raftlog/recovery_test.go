package raftlog

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// buildUnsaltedFrame returns what a client that knows the format, but not a segment's salt, can put in an item.
func buildUnsaltedFrame(t *testing.T, magic string, version byte, number uint64, message *raftpb.Message) []byte {
	payload, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	encoded := append(make([]byte, headerSize), payload...)
	copy(encoded, magic)
	binary.LittleEndian.PutUint32(encoded[lengthOffset:], uint32(len(payload)))
	encoded[versionOffset] = version
	binary.LittleEndian.PutUint64(encoded[numberOffset:], number)
	binary.LittleEndian.PutUint64(encoded[firstNumberOffset:], 1)
	binary.LittleEndian.PutUint64(encoded[checksumOffset:], xxh3.Hash(encoded[lengthOffset:]))
	return encoded
}

func TestItemDataInATornWriteIsNoFrame(t *testing.T) {
	forged := &raftpb.Message{Term: new(uint64(99))}
	for name, itemData := range map[string][]byte{
		"unknown version": buildUnsaltedFrame(t, "LMNQ", 9, 2, forged),
		"next frame":      buildUnsaltedFrame(t, "LMNQ", 2, 2, forged),
		"later frame":     buildUnsaltedFrame(t, "LMNQ", 2, 5, forged),
		"current format":  buildUnsaltedFrame(t, "LMNS", formatVersion, 2, forged),
	} {
		t.Run(name, func(t *testing.T) {
			log := New(vfs.NewMem(), testDirectory)
			synced := Update{HardState: HardState{Term: 1}, IsReset: true, Snapshot: buildSnapshot(1)}
			entry := &raftpb.Entry{Index: new(uint64(2)), Data: slices.Concat(itemData, slices.Repeat([]byte{1}, 2048))}
			err := errors.Join(log.Write(&synced), log.Write(&Update{Entries: []*raftpb.Entry{entry}}))
			file, openError := log.fs.OpenReadWrite(log.getPath(1), vfs.WriteCategoryUnspecified)
			if err := errors.Join(err, openError); err != nil {
				t.Fatal(err)
			}
			_, tearError := file.WriteAt(make([]byte, 512), 1024)
			if err := errors.Join(tearError, file.Close(), log.Close()); err != nil {
				t.Fatal(err)
			}
			_, content, err := OpenWithEntries(log.fs, testDirectory)
			if err != nil || describeContent(content) != describeContent(synced) {
				t.Errorf("content %s, error %v; expected %s", describeContent(content), err, describeContent(synced))
			}
		})
	}
}

func TestUnsaltedSegmentOpensAndIsNotExtended(t *testing.T) {
	disk := vfs.NewMem()
	first := &raftpb.Message{Term: new(uint64(4)), Snapshot: buildSnapshot(1), Entries: []*raftpb.Entry{{Index: new(uint64(2))}}}
	path := New(disk, testDirectory).getPath(1)
	if err := disk.MkdirAll(testDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.Write(append(buildUnsaltedFrame(t, "LMNQ", 2, 1, first), make([]byte, segmentSize)...))
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
	for expectedCount := 1; expectedCount <= 3; expectedCount++ {
		log, content, err := OpenWithEntries(disk, testDirectory)
		if err != nil || content.Term != 4 || len(content.Entries) != expectedCount {
			t.Fatalf("content %s, error %v; expected term 4 and %d entries", describeContent(content), err, expectedCount)
		}
		update := Update{HardState: content.HardState, Entries: []*raftpb.Entry{{Index: new(uint64(2 + expectedCount))}}}
		if err := errors.Join(log.Write(&update), log.Close()); err != nil {
			t.Fatal(err)
		}
		if number := log.segments[len(log.segments)-1].number; number != 2 {
			t.Fatalf("the write went to segment %d, expected 2", number)
		}
	}
}
