package sequencer

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxClockJumpCount bounds state.ClockJumps, which every snapshot contains.
const maxClockJumpCount = 64

// recordClockJump extends s.ClockJumps if the wall time of the record at version is a jump. s has yet to apply that record.
func (s *state) recordClockJump(version kv.Version, wallTimeMicros int64) {
	followsOutage := s.HasNewLeader
	s.HasNewLeader = false
	change := time.UnixMicro(wallTimeMicros).Sub(time.UnixMicro(s.WallTimeMicros))
	if s.Version == 0 || (-kv.MinBackwardClockJump <= change && change <= kv.MinForwardClockJump) {
		return
	}
	if count := len(s.ClockJumps); count > 0 && s.ClockJumps[count-1].Version >= version {
		return // A forced recovery applies the records again.
	}
	jump := kv.ClockJump{
		PreviousVersion: s.Version, Version: version,
		PreviousTimeMicros: s.WallTimeMicros, TimeMicros: wallTimeMicros,
		FollowsOutage: followsOutage,
	}
	retained := s.ClockJumps[max(0, len(s.ClockJumps)+1-maxClockJumpCount):]
	s.ClockJumps = append(slices.Clone(retained), jump) // Copies of s share the old slice.
}

func (s *Sequencer) handleListClockJumps(context.Context, struct{}) ([]kv.ClockJump, error) {
	v := s.view.Load()
	if !v.isLeader {
		return nil, errNotLeader
	}
	return v.state.ClockJumps, nil
}
