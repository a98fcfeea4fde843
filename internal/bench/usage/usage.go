// Package usage samples the CPU time and memory of the generator and of server
// processes on the same machine.
package usage

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

const sampleInterval = 500 * time.Millisecond

// serverProcess is an entry of nodes.json.
type serverProcess struct {
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	PID   int      `json:"pid"`

	cpuSeconds float64 // at the last sample
	exited     bool
}

// Role is the resource use of the server processes that have one combination of roles.
type Role struct {
	Processes    int     `json:"processes"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSBytes int64   `json:"peak_rss_bytes"` // summed over the processes
}

// Interval is the resource use during one period.
type Interval struct {
	GeneratorCPUSeconds float64 // summed over the generators
	// GeneratorUtilization is the highest fraction of its cores that one generator used.
	GeneratorUtilization float64
	Servers              map[string]Role // by roles joined with "+"
}

// Extend extends u by the use during a later interval.
func (u *Interval) Extend(interval Interval) {
	u.AddGeneratorUsage(interval)
	if u.Servers == nil {
		u.Servers = map[string]Role{}
	}
	for roles, added := range interval.Servers {
		total := u.Servers[roles]
		u.Servers[roles] = Role{max(total.Processes, added.Processes), total.CPUSeconds + added.CPUSeconds, max(total.PeakRSSBytes, added.PeakRSSBytes)}
	}
}

// AddGeneratorUsage adds the generator's part of other.
func (u *Interval) AddGeneratorUsage(other Interval) {
	u.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	u.GeneratorUtilization = max(u.GeneratorUtilization, other.GeneratorUtilization)
}

// SumServerCPUSeconds returns the CPU time of all server processes.
func (u *Interval) SumServerCPUSeconds() float64 {
	var total float64
	for _, role := range u.Servers {
		total += role.CPUSeconds
	}
	return total
}

// Monitor remembers the previous sample. It is not safe for concurrent use.
type Monitor struct {
	servers             []serverProcess
	generatorCPUSeconds float64 // at the last sample
}

// NewMonitor monitors no server if nodesFile is empty.
func NewMonitor(nodesFile string) (*Monitor, error) {
	monitor := &Monitor{}
	if nodesFile == "" {
		return monitor, nil
	}
	content, err := os.ReadFile(nodesFile)
	if err == nil {
		err = json.Unmarshal(content, &monitor.servers)
	}
	if err != nil {
		return nil, fmt.Errorf("read --nodes %s: %w", nodesFile, err)
	}
	for _, server := range monitor.servers {
		if _, err := readProcessStat(server.PID); err != nil {
			return nil, fmt.Errorf("node %q of --nodes %s is not running on this machine: %w", server.Name, nodesFile, err)
		}
	}
	return monitor, nil
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// Sample returns the use since the previous sample.
func (m *Monitor) Sample() Interval {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // Fails only for invalid arguments.
	cpuSeconds := time.Duration(self.Utime.Nano() + self.Stime.Nano()).Seconds()
	usage := Interval{GeneratorCPUSeconds: cpuSeconds - m.generatorCPUSeconds, Servers: map[string]Role{}}
	m.generatorCPUSeconds = cpuSeconds

	for index := range m.servers {
		server := &m.servers[index]
		stat, err := readProcessStat(server.PID)
		server.exited = server.exited || err != nil || stat.State == "Z"
		if server.exited {
			continue
		}
		roles := strings.Join(server.Roles, "+")
		total := usage.Servers[roles]
		total.Processes++
		total.CPUSeconds += stat.CPUTime() - server.cpuSeconds
		total.PeakRSSBytes += int64(stat.ResidentMemory())
		usage.Servers[roles] = total
		server.cpuSeconds = stat.CPUTime()
	}
	return usage
}

// MeasurePeriods returns the use during each period, once the last has ended.
func (m *Monitor) MeasurePeriods(ctx context.Context, start time.Time, periodEnds []time.Duration) ([]Interval, error) {
	periods := make([]Interval, len(periodEnds))
	m.Sample()
	for index, end := range periodEnds {
		period, periodStart := &periods[index], time.Now()
		for time.Since(start) < end {
			if !wait.Sleep(ctx, min(sampleInterval, end-time.Since(start))) {
				return nil, context.Cause(ctx)
			}
			period.Extend(m.Sample())
			period.GeneratorUtilization = period.GeneratorCPUSeconds / time.Since(periodStart).Seconds() / float64(runtime.GOMAXPROCS(0))
		}
	}
	return periods, nil
}

// ListExitedServers returns the names of the server processes that have ended.
func (m *Monitor) ListExitedServers() []string {
	var names []string
	for _, server := range m.servers {
		if server.exited {
			names = append(names, server.Name)
		}
	}
	return names
}
