package admission

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/heartbeat"
)

// loadSource connects a Gate to the heartbeats of its node.
type loadSource struct {
	gate *Gate
	// These are as of the last TakeLoad.
	takeTime                        time.Time
	interactiveCost                 int64
	hadInteractiveCalls, hadDemands bool
}

// NewLoadSource returns the source for the Gate of ctx, or nil if ctx has none.
// A Gate whose source is not in use acts as if its node were alone.
func NewLoadSource(ctx context.Context) heartbeat.LoadSource {
	gate, _ := ctx.Value(gateKey{}).(*Gate)
	if gate == nil {
		return nil
	}
	return &loadSource{gate: gate, takeTime: time.Now(), interactiveCost: gate.interactiveCost.Load()}
}

func (s *loadSource) TakeLoad() heartbeat.Load {
	elapsed, cost := max(time.Since(s.takeTime), controlInterval), s.gate.interactiveCost.Load()
	load := heartbeat.Load{Demands: s.gate.limits.takeDemands(elapsed)}
	s.hadInteractiveCalls, s.hadDemands = cost != s.interactiveCost, len(load.Demands) > 0
	if s.hadInteractiveCalls {
		load.InteractiveRate, load.InteractiveNodeCount = int64(float64(cost-s.interactiveCost)/elapsed.Seconds()), 1
	}
	s.takeTime, s.interactiveCost = time.Now(), cost
	return load
}

func (s *loadSource) HasNewLoad() bool {
	hasInteractiveCalls := s.gate.interactiveCost.Load() != s.interactiveCost
	return (hasInteractiveCalls && !s.hadInteractiveCalls) || (!s.hadDemands && s.gate.limits.hasAttempts())
}

func (s *loadSource) SetPeerLoad(load heartbeat.Load) {
	s.gate.limits.setPeerDemands(load.Demands)
	var meanRate int64
	if load.InteractiveNodeCount > 0 {
		meanRate = max(load.InteractiveRate/load.InteractiveNodeCount, 1)
	}
	s.gate.peerInteractiveRate.Store(meanRate)
}
