package bench

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/usage"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// Two generators each send a write every 2 ms. Nothing is answered from 2.2 s to 2.5 s.
func TestReportAttributesStallToItsStep(t *testing.T) {
	config := NewConfig()
	config.Warmup, config.Timeline = time.Second, true
	config.Steps = []Step{{1000, time.Second}, {1000, time.Second}}
	recorders := []*recorder{newRecorder(&config.Plan), newRecorder(&config.Plan)}
	for millisecond := range 3000 {
		call := &scheduledCall{kind: callPay, intendedAt: time.Duration(millisecond) * time.Millisecond}
		answeredAt, response := call.intendedAt+time.Millisecond, &wire.Response{Attempts: 1}
		if answeredAt >= 2200*time.Millisecond && answeredAt < 2500*time.Millisecond {
			answeredAt, response = 2500*time.Millisecond, &wire.Response{Attempts: 2, UnknownAttempts: 1}
		}
		recorders[millisecond%2].recordAttempts(call, response, answeredAt)
		recorders[millisecond%2].recordCall(call, true, answeredAt)
	}
	recorders[0].merge(&recorders[1].measurements)
	g := &generator{config: config, recorder: recorders[0], monitor: &usage.Monitor{}}
	report := g.buildReport(&loadResult{Measurements: recorders[0].measurements, Usage: []usage.Interval{{}, {}, {GeneratorUtilization: 0.95}}}, nil)

	if healthy := report.Steps[0]; !healthy.GatesPassed || healthy.CallsPerSecond != 1000 || healthy.CommitStall != 0 || len(healthy.GeneratorLimits) != 0 {
		t.Errorf("step 1 is %+v, expected 1000 calls/s inside the gates", healthy)
	}
	stalled := report.Steps[1]
	if stalled.CommitStall != 300 || stalled.CommitStallStart != 2.2 || len(stalled.GeneratorLimits) != 1 {
		t.Errorf("step 2 is %+v, expected a stall of 300 ms at 2.2 s and one generator limit", stalled)
	}
	var failedGates []string
	for _, gate := range stalled.Gates {
		if !gate.Passed {
			failedGates = append(failedGates, gate.Name)
		}
	}
	if expected := []string{"write_p99_ms", "write_p999_ms", "refused_or_unknown_percent"}; !slices.Equal(failedGates, expected) || report.GatesPassed {
		t.Errorf("failed gates are %v, expected %v", failedGates, expected)
	}
	during, after := report.Timeline[24], report.Timeline[25]
	if during.Writes.Count != 0 || during.CommitStall != 300*time.Millisecond || after.Writes.Count != 400 || after.FailedAttempts != 300 || after.Writes.Max != 301 {
		t.Errorf("timeline rows at 2.4 s and 2.5 s are %+v and %+v", during, after)
	}
}

func TestValidateNamesInvalidOption(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"--workload":        func(c *Config) { c.Workload = "unknown" },
		"--accounts":        func(c *Config) { c.AccountCount = 1 },
		"rate":              func(c *Config) { c.Steps[0].Rate = 0 },
		"duration":          func(c *Config) { c.Steps[0].Duration = 0 },
		"--generator-index": func(c *Config) { c.GeneratorIndex = 1 },
		"--run-id":          func(c *Config) { c.GeneratorCount = 2 },
		"--gates":           func(c *Config) { c.Gates = "unknown" },
	} {
		config := NewConfig()
		modify(&config)
		if err := config.validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to name %s", err, expected)
		}
	}
}
