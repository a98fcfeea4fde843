package bench

import (
	"fmt"
	"runtime"
	"time"

	"github.com/klauspost/cpuid/v2"

	"github.com/beacon-ledger/lamina/internal/bench/histogram"
	"github.com/beacon-ledger/lamina/internal/bench/usage"
)

const (
	reportFormatVersion = 1
	// Tokens are deleted between 44 and 88 minutes after they are written.
	steadyStateDuration = 90 * time.Minute

	violationsGate            = "violations"
	streamLagGateMilliseconds = 500
	failedAttemptsGatePercent = 0.1

	// Beyond either value the generator, not the cluster, may have set the result.
	maxGeneratorUtilization       = 0.85
	maxSchedulerDelayMilliseconds = 5
)

// gateProfiles holds the latency limits in milliseconds.
var gateProfiles = map[string]struct{ writeP99, writeP999, readP99 float64 }{
	"one-machine":   {25, 100, 10},
	"many-machines": {45, 150, 20},
}

// Report is the result of a run, merged over all generators.
// The embedded Figures cover all steps together.
type Report struct {
	FormatVersion int       `json:"format_version"`
	Workload      Workload  `json:"workload"`
	Seed          uint64    `json:"seed"`
	Command       string    `json:"command"` // set by the caller of Run
	Hardware      string    `json:"generator_hardware"`
	Generators    int       `json:"generators"`
	StartedAt     time.Time `json:"started_at"` // run time 0, the start of the warm-up
	WarmupSeconds float64   `json:"warmup_seconds"`
	Accounts      int64     `json:"accounts"`
	PaymentItems  int64     `json:"payment_items"`
	ItemBytes     int64     `json:"item_bytes"` // without indexes, streams and replicas
	// SampledPayments is set if the history was reused. PaymentItems and ItemBytes then omit it.
	SampledPayments int64  `json:"sampled_payments,omitempty"`
	GateProfile     string `json:"gate_profile"`
	Figures
	Steps             []Figures            `json:"steps"`
	Violations        int64                `json:"violations"`
	ViolationsByCheck map[Check]Violations `json:"violations_by_check,omitempty"`
	Notes             []string             `json:"notes,omitempty"`
	Timeline          []TimelineRow        `json:"-"`
}

// Figures holds the measurements of one interval. Latencies are in milliseconds.
type Figures struct {
	OfferedRate       float64 `json:"offered_calls_per_second"`
	DurationSeconds   float64 `json:"duration_seconds"`
	CallsPerSecond    float64 `json:"calls_per_second"`
	PaymentsPerSecond float64 `json:"payments_per_second"`

	WriteP99         float64                      `json:"write_p99_ms"`
	WriteP999        float64                      `json:"write_p999_ms"`
	SmallWriteP99    float64                      `json:"small_write_p99_ms"`
	ReadP99          float64                      `json:"read_p99_ms"`
	OldestPendingP99 float64                      `json:"oldest_pending_p99_ms"`
	StreamLagP99     float64                      `json:"stream_lag_p99_ms"`
	CommitStall      int64                        `json:"longest_commit_stall_ms"`
	CommitStallStart float64                      `json:"longest_commit_stall_at_seconds"`
	Latencies        map[string]histogram.Summary `json:"latencies"`

	Declines        int64 `json:"declined_payments"`
	Duplicates      int64 `json:"duplicates_compared"`
	Attempts        int64 `json:"attempts"`
	RefusedAttempts int64 `json:"refused_attempts"`
	UnknownAttempts int64 `json:"unknown_attempts"`
	FailedCalls     int64 `json:"failed_calls"`
	DroppedCalls    int64 `json:"dropped_calls"`

	Gates       []Gate `json:"gates"`
	GatesPassed bool   `json:"gates_passed"`

	Servers                    map[string]usage.Role `json:"servers,omitempty"`
	ServerCPUSeconds           float64               `json:"server_cpu_seconds,omitempty"`
	PaymentsPerServerCPUSecond float64               `json:"payments_per_server_cpu_second,omitempty"`
	GeneratorCPUPerCall        float64               `json:"generator_cpu_us_per_call"`
	GeneratorLimits            []string              `json:"generator_limits,omitempty"`
}

// Gate is an upper limit and the value measured against it.
type Gate struct {
	Name   string  `json:"name"`
	Value  float64 `json:"value"`
	Limit  float64 `json:"limit"`
	Passed bool    `json:"passed"`
}

// TimelineRow describes the calls that ended in one 100 ms interval.
type TimelineRow struct {
	Start          time.Duration // run time
	Writes, Reads  histogram.Summary
	FailedAttempts int64
	CommitStall    time.Duration // the longest time since a write was answered
}

func (g *generator) buildReport(result *loadResult, violationsByCheck map[Check]Violations) *Report {
	config, after := &g.config, &g.audit.After
	report := &Report{
		FormatVersion:     reportFormatVersion,
		Workload:          config.Workload,
		Seed:              config.Seed,
		Hardware:          DescribeHardware(),
		Generators:        config.GeneratorCount,
		StartedAt:         g.start.UTC(),
		WarmupSeconds:     config.Warmup.Seconds(),
		Accounts:          config.AccountCount,
		PaymentItems:      after.Items[paymentsTable].Count(),
		ItemBytes:         after.ItemBytes,
		SampledPayments:   after.SampledCount,
		GateProfile:       config.Gates,
		ViolationsByCheck: violationsByCheck,
		Timeline:          buildTimeline(&result.Measurements),
	}
	for _, violations := range report.ViolationsByCheck {
		report.Violations += violations.Count
	}
	buildFigures := func(step Step, start time.Duration, stats *periodStats, resources usage.Interval) Figures {
		figures := newFigures(step, stats)
		figures.addUsage(stats, resources)
		figures.evaluateGates(config.Gates, report.Violations)
		stallStart, stall := result.Measurements.findLongestCommitStall(start, start+step.Duration)
		figures.CommitStallStart, figures.CommitStall = stallStart.Seconds(), stall.Milliseconds()
		return figures
	}

	var totalStats periodStats
	var totalUsage usage.Interval
	for index, step := range config.Steps {
		stats, resources := &result.Measurements.Periods[index+1], result.Usage[index+1]
		report.Steps = append(report.Steps, buildFigures(step, g.recorder.periodEnds[index], stats, resources))
		totalStats.merge(stats)
		totalUsage.Extend(resources)
	}
	duration := g.recorder.getEndTime() - config.Warmup
	report.Figures = buildFigures(Step{config.countOfferedCalls() / duration.Seconds(), duration}, config.Warmup, &totalStats, totalUsage)

	if duration < steadyStateDuration {
		report.Notes = append(report.Notes, fmt.Sprintf("a run of %s is too short to reach token expiry and steady compaction, which take %s", duration, steadyStateDuration))
	}
	for _, name := range g.monitor.ListExitedServers() {
		report.Notes = append(report.Notes, fmt.Sprintf("node %q exited during the run; the CPU time of a restarted process is not counted", name))
	}
	return report
}

// DescribeHardware returns the core count and processor model of this machine.
func DescribeHardware() string {
	return fmt.Sprintf("%d cores, %s, %s/%s", runtime.NumCPU(), cpuid.CPU.BrandName, runtime.GOOS, runtime.GOARCH)
}

func buildTimeline(m *measurements) []TimelineRow {
	var rows []TimelineRow
	for index := range m.Timeline {
		bin := &m.Timeline[index]
		rows = append(rows, TimelineRow{
			Start:          time.Duration(index) * timelineBinWidth,
			Writes:         bin.Writes.Summarize(),
			Reads:          bin.Reads.Summarize(),
			FailedAttempts: bin.FailedAttempts,
		})
	}
	for runTime, stall := range m.iterateCommitStalls(0, time.Duration(len(rows))*timelineBinWidth) {
		row := &rows[runTime/timelineBinWidth]
		row.CommitStall = max(row.CommitStall, stall)
	}
	return rows
}

func summarizeHistograms(histograms ...histogram.Histogram) histogram.Summary {
	var merged histogram.Histogram
	for index := range histograms {
		merged.Merge(&histograms[index])
	}
	return merged.Summarize()
}

func newFigures(step Step, stats *periodStats) Figures {
	latencies := map[string]histogram.Summary{
		"write":           summarizeHistograms(stats.Latencies[callPay], stats.Latencies[callSettle], stats.LargeWrites),
		"small_write":     summarizeHistograms(stats.Latencies[callPay], stats.Latencies[callSettle]),
		"large_write":     stats.LargeWrites.Summarize(),
		"read":            summarizeHistograms(stats.Latencies[callGetAccount:callOldestPending]...),
		"stream_lag":      stats.StreamLag.Summarize(),
		"large_page":      stats.LargePages.Summarize(),
		"scheduler_delay": stats.SchedulerDelay.Summarize(),
	}
	for kind, name := range callKindNames {
		latencies[name] = stats.Latencies[kind].Summarize()
	}
	return Figures{
		OfferedRate:       step.Rate,
		DurationSeconds:   step.Duration.Seconds(),
		CallsPerSecond:    float64(stats.Counters[counterCalls]) / step.Duration.Seconds(),
		PaymentsPerSecond: float64(stats.Counters[counterPayments]) / step.Duration.Seconds(),
		WriteP99:          latencies["write"].P99,
		WriteP999:         latencies["write"].P999,
		SmallWriteP99:     latencies["small_write"].P99,
		ReadP99:           latencies["read"].P99,
		OldestPendingP99:  latencies["oldest_pending"].P99,
		StreamLagP99:      latencies["stream_lag"].P99,
		Latencies:         latencies,
		Declines:          stats.Counters[counterDeclines],
		Duplicates:        stats.Counters[counterDuplicates],
		Attempts:          stats.Counters[counterAttempts],
		RefusedAttempts:   stats.Counters[counterRefusedAttempts],
		UnknownAttempts:   stats.Counters[counterUnknownAttempts],
		FailedCalls:       stats.Counters[counterFailedCalls],
		DroppedCalls:      stats.Counters[counterDroppedCalls],
	}
}

func (f *Figures) addUsage(stats *periodStats, resources usage.Interval) {
	f.Servers = resources.Servers
	f.ServerCPUSeconds = resources.SumServerCPUSeconds()
	if f.ServerCPUSeconds > 0 {
		f.PaymentsPerServerCPUSecond = float64(stats.Counters[counterPayments]) / f.ServerCPUSeconds
	}
	f.GeneratorCPUPerCall = resources.GeneratorCPUSeconds * 1e6 / float64(max(stats.Counters[counterCalls], 1))
	if resources.GeneratorUtilization > maxGeneratorUtilization {
		f.GeneratorLimits = append(f.GeneratorLimits, fmt.Sprintf("a generator used %.0f%% of its GOMAXPROCS threads", 100*resources.GeneratorUtilization))
	}
	if delay := f.Latencies["scheduler_delay"].P99; delay > maxSchedulerDelayMilliseconds {
		f.GeneratorLimits = append(f.GeneratorLimits, fmt.Sprintf("calls were dispatched %.1f ms late at p99", delay))
	}
	if queued := stats.Counters[counterQueuedCalls]; queued > 0 {
		f.GeneratorLimits = append(f.GeneratorLimits, fmt.Sprintf("%d calls waited because --max-in-flight calls were unanswered", queued))
	}
}

func (f *Figures) evaluateGates(profile string, violationCount int64) {
	limits := gateProfiles[profile]
	// A dropped call counts as one refused attempt.
	failedPercent := 100 * float64(f.RefusedAttempts+f.UnknownAttempts+f.DroppedCalls) / float64(max(f.Attempts+f.DroppedCalls, 1))
	f.GatesPassed = true
	addGate := func(name string, value, limit float64) {
		f.Gates = append(f.Gates, Gate{name, value, limit, value <= limit})
		f.GatesPassed = f.GatesPassed && value <= limit
	}
	addGate("write_p99_ms", f.WriteP99, limits.writeP99)
	addGate("write_p999_ms", f.WriteP999, limits.writeP999)
	addGate("read_p99_ms", f.ReadP99, limits.readP99)
	addGate("stream_lag_p99_ms", f.StreamLagP99, streamLagGateMilliseconds)
	addGate("refused_or_unknown_percent", failedPercent, failedAttemptsGatePercent)
	addGate(violationsGate, float64(violationCount), 0)
}
