package raftlog

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/test/pinned"
)

func TestFramesMatchPinnedEncoding(t *testing.T) {
	const salt = 0x0102030405060708
	encoded, err := encodeFrame(nil, salt, 9, 8, &Update{
		HardState: HardState{Term: 1, Vote: 2, Commit: 3},
		Snapshot:  &raftpb.Snapshot{Data: []byte("state")},
		Entries:   []*raftpb.Entry{{Term: new(uint64(4)), Index: new(uint64(5)), Data: []byte("record")}},
	})
	if err != nil {
		t.Fatal(err)
	}
	pinned.Compare(t, "testdata/frames.txt", fmt.Sprintf("salt: %x\nupdate: %x\n", buildEmptySegment(salt)[:firstFrameOffset], encoded))
}
