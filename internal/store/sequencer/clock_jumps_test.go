package sequencer

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// applyClockChange applies an order record whose wall time differs from the last one by change.
func applyClockChange(t *testing.T, s *state, change time.Duration) {
	t.Helper()
	record := wire.OrderRecord{PreviousVersion: s.Version, Version: s.Version + 1}
	if _, err := s.applyEntry(&raftpb.Entry{Data: appendRecordEntry(nil, time.UnixMicro(s.WallTimeMicros).Add(change), &record)}); err != nil {
		t.Fatal(err)
	}
}

func TestSnapshotRetainsTheLastClockJumps(t *testing.T) {
	s := newState()
	for _, change := range []time.Duration{time.Hour, -kv.MinBackwardClockJump, kv.MinForwardClockJump} {
		applyClockChange(t, &s, change)
	}
	if len(s.ClockJumps) > 0 {
		t.Fatalf("the jumps are %v, expected none for the first record and for changes within the bounds", s.ClockJumps)
	}
	for range maxClockJumpCount {
		applyClockChange(t, &s, -time.Second)
	}
	copied, expectedCopy := s, slices.Clone(s.ClockJumps)
	if _, err := s.applyEntry(&raftpb.Entry{}); err != nil {
		t.Fatal(err)
	}
	applyClockChange(t, &s, time.Minute)
	applyClockChange(t, &s, time.Minute)
	if !slices.Equal(copied.ClockJumps, expectedCopy) {
		t.Errorf("a copy of the state has the jumps %v, expected %v", copied.ClockJumps, expectedCopy)
	}
	decoded, err := decodeState(s.buildSnapshot())
	if err != nil {
		t.Fatal(err)
	}
	minute := time.Minute.Microseconds()
	expected := slices.Concat(expectedCopy[2:], []kv.ClockJump{
		{PreviousVersion: copied.Version, Version: s.Version - 1, PreviousTimeMicros: copied.WallTimeMicros, TimeMicros: s.WallTimeMicros - minute, FollowsOutage: true},
		{PreviousVersion: s.Version - 1, Version: s.Version, PreviousTimeMicros: s.WallTimeMicros - minute, TimeMicros: s.WallTimeMicros},
	})
	if !slices.Equal(decoded.ClockJumps, expected) {
		t.Errorf("the snapshot has the jumps %v, expected %v", decoded.ClockJumps, expected)
	}
}
