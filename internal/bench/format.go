package bench

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// latencyRows lists the keys of Figures.Latencies in display order, indented as displayed.
var latencyRows = []string{
	"write", "  pay", "  settle", "  large_write",
	"read", "  get_account", "  get_payment", "  query_payer", "  query_merchant", "  query_order",
	"oldest_pending", "stream_lag", "  large_page", "scheduler_delay",
}

// WriteFigures writes the part of the report that is known before the final checks.
func (r *Report) WriteFigures(output io.Writer) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintf(writer, "Command:     %s\n", r.Command)
	fmt.Fprintf(writer, "Workload:    %s, seed %d, %g s measured after %g s of warm-up\n", r.Workload, r.Seed, r.DurationSeconds, r.WarmupSeconds)
	fmt.Fprintf(writer, "Generators:  %d (%s)\n", r.Generators, r.Hardware)
	for index, step := range r.Steps {
		fmt.Fprintf(writer, "\nStep %d: %g calls/s offered for %g s\n", index+1, step.OfferedRate, step.DurationSeconds)
		step.writeText(writer, r.GateProfile)
	}
	fmt.Fprintln(writer)
	for _, note := range r.Notes {
		fmt.Fprintf(writer, "Note: %s.\n", note)
	}
	fmt.Fprintln(writer, "NOT YET CHECKED: these figures are valid only if a result with 0 violations follows.")
	return writer.Flush()
}

// WriteVerdict writes the part of the report that follows from the final checks.
func (r *Report) WriteVerdict(output io.Writer) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintf(writer, "Checked: %d accounts, %d payments, %.1f MB of items\n", r.Accounts, r.PaymentItems, float64(r.ItemBytes)/1e6)
	if r.SampledPayments > 0 {
		fmt.Fprintf(writer, "Those are the run's own payments. The history, and the indexes other than by_status, were checked for a sample of %d payments\n", r.SampledPayments)
	}
	writeViolations(writer, r.ViolationsByCheck)
	fmt.Fprintf(writer, "Result: %.0f payments/s, %d violations, gates %s\n", r.PaymentsPerSecond, r.Violations, formatVerdict(r.GatesPassed))
	return writer.Flush()
}

func formatVerdict(passed bool) string {
	if passed {
		return "PASS"
	}
	return "FAIL"
}

func (f *Figures) writeText(writer io.Writer, gateProfile string) {
	fmt.Fprintf(writer, "  Throughput:  %.0f payments/s, %.0f calls/s; %d declined, %d duplicates compared\n", f.PaymentsPerSecond, f.CallsPerSecond, f.Declines, f.Duplicates)
	fmt.Fprintf(writer, "  Attempts:    %d, %d refused, %d unknown; %d calls failed, %d dropped\n", f.Attempts, f.RefusedAttempts, f.UnknownAttempts, f.FailedCalls, f.DroppedCalls)
	fmt.Fprintf(writer, "  Commits:     longest stall %d ms, at %.1f s\n", f.CommitStall, f.CommitStallStart)
	fmt.Fprintf(writer, "  Generator:   %.1f µs of CPU per call\n", f.GeneratorCPUPerCall)
	for _, limit := range f.GeneratorLimits {
		fmt.Fprintf(writer, "  GENERATOR LIMIT: %s\n", limit)
	}
	if f.ServerCPUSeconds > 0 {
		fmt.Fprintf(writer, "  Servers:     %.0f payments per CPU-second, %.2f cores\n", f.PaymentsPerServerCPUSecond, f.ServerCPUSeconds/f.DurationSeconds)
		for _, roles := range slices.Sorted(maps.Keys(f.Servers)) {
			usage := f.Servers[roles]
			fmt.Fprintf(writer, "    %3d × %-22s %6.2f cores, %6.0f MB peak RSS\n", usage.Processes, roles, usage.CPUSeconds/f.DurationSeconds, float64(usage.PeakRSSBytes)/1e6)
		}
	}
	fmt.Fprintf(writer, "  %-18s %10s %9s %9s %9s %9s\n", "Latency (ms)", "count", "p50", "p99", "p99.9", "max")
	for _, row := range latencyRows {
		if latency := f.Latencies[strings.TrimSpace(row)]; latency.Count > 0 {
			fmt.Fprintf(writer, "    %-16s %10d %9.2f %9.2f %9.2f %9.2f\n", row, latency.Count, latency.P50, latency.P99, latency.P999, latency.Max)
		}
	}
	fmt.Fprintf(writer, "  Gates (%s)\n", gateProfile)
	for _, gate := range f.Gates {
		if gate.Name == violationsGate {
			continue // It is part of the verdict.
		}
		fmt.Fprintf(writer, "    %s  %-27s %9.2f  (limit %g)\n", formatVerdict(gate.Passed), gate.Name, gate.Value, gate.Limit)
	}
}

func writeViolations(writer io.Writer, byCheck map[Check]Violations) {
	for _, check := range slices.Sorted(maps.Keys(byCheck)) {
		fmt.Fprintf(writer, "VIOLATION of %s (count %d):\n", check, byCheck[check].Count)
		for _, example := range byCheck[check].Examples {
			fmt.Fprintf(writer, "  %s\n", example)
		}
	}
}

// WriteTimeline writes the timeline as CSV.
func (r *Report) WriteTimeline(output io.Writer) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintln(writer, "seconds,unix_ms,calls,writes,errors,write_p99_ms,write_max_ms,read_p99_ms,read_max_ms,commit_stall_ms")
	for _, row := range r.Timeline {
		fmt.Fprintf(writer, "%.1f,%d,%d,%d,%d,%g,%g,%g,%g,%d\n", row.Start.Seconds(), r.StartedAt.Add(row.Start).UnixMilli(),
			row.Writes.Count+row.Reads.Count, row.Writes.Count, row.FailedAttempts,
			row.Writes.P99, row.Writes.Max, row.Reads.P99, row.Reads.Max, row.CommitStall.Milliseconds())
	}
	return writer.Flush()
}
