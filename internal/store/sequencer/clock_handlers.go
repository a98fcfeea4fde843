package sequencer

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func (s *Sequencer) handleGetClock(context.Context, struct{}) (wire.ClockStatus, error) {
	v := s.view.Load()
	if !v.isLeader {
		return wire.ClockStatus{}, errNotLeader
	}
	return wire.ClockStatus{
		Version: v.state.Version, WallTime: v.state.getWallTime(), ClockTime: v.state.getClockTime(),
		Resets: v.state.listResets(),
	}, nil
}

// handleResetClock returns once the cluster time is at most kv.MaxClockOffset ahead, so a repeated call changes nothing.
func (s *Sequencer) handleResetClock(ctx context.Context, _ struct{}) (wire.ClockStatus, error) {
	status, err := s.handleGetClock(ctx, struct{}{})
	if err != nil || !status.IsAhead() {
		return status, err
	}
	resetCount := len(status.Resets)
	err = s.runTask(ctx, func(r *raftMember, finish func(error)) {
		if r.leader == nil {
			finish(errNotLeader)
			return
		}
		s.config.Logger.Warn("an operator resets the cluster time", "from", status.WallTime, "to", status.ClockTime)
		r.leader.clock.isResetDue = true
		finish(nil)
	})
	for err == nil && status.IsAhead() && len(status.Resets) == resetCount {
		if !wait.Sleep(ctx, wire.IdleTickInterval) {
			return status, ctx.Err()
		}
		status, err = s.handleGetClock(ctx, struct{}{})
	}
	return status, err
}
