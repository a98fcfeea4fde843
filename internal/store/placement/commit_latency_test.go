package placement

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/pacing"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestCatchUpBudgetFollowsTheLatencyOfCommits(t *testing.T) {
	m := newLargeModel(t, 3)
	for _, step := range []struct {
		hasDemand bool
		latency   time.Duration
		expected  int
	}{
		{false, 10 * time.Millisecond, pacing.MinPercent},
		{true, 13 * time.Millisecond, pacing.DefaultPercent},
		{true, 20 * time.Millisecond, minSlowedPercent},
		{true, 10 * time.Millisecond, pacing.DefaultPercent},
		{true, 20 * time.Millisecond, minSlowedPercent},
		{true, 0, pacing.DefaultPercent}, // no commits
	} {
		m.editReport = func(report *wire.Report) {
			report.ServesCatchUp = step.hasDemand
			for count := 0; count < 20 && step.latency > 0; count++ {
				m.state.CommitLatencies.AddLatency(step.latency)
			}
		}
		m.runFor(15 * time.Second)
		if actual := m.responses[3].CatchUpPercent; actual != step.expected {
			t.Fatalf("%+v: a budget of %d%%", step, actual)
		}
	}
}
