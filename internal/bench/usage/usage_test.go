//go:build linux

package usage

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

func TestMonitorSumsByRoleAndListsExitedServers(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "60")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	nodesFile := filepath.Join(t.TempDir(), "nodes.json")
	content := fmt.Appendf(nil, `[{"name":"self","roles":["log","storage"],"pid":%d},{"name":"child","roles":["api"],"pid":%d}]`, os.Getpid(), child.Process.Pid)
	if err := os.WriteFile(nodesFile, content, 0o600); err != nil {
		t.Fatal(err)
	}
	monitor, err := NewMonitor(nodesFile)
	if err != nil {
		t.Fatal(err)
	}
	_ = child.Process.Kill()
	_ = child.Wait()

	// This process is both the generator and a server, so /proc must agree with getrusage.
	var total Interval
	for total.GeneratorCPUSeconds < 0.3 {
		total.Extend(monitor.Sample())
	}
	if role := total.Servers["log+storage"]; role.Processes != 1 || role.PeakRSSBytes == 0 || math.Abs(role.CPUSeconds-total.GeneratorCPUSeconds) > 0.1 {
		t.Errorf("usage is %+v, expected one server with the generator's CPU time", total)
	}
	if actual := monitor.ListExitedServers(); !slices.Equal(actual, []string{"child"}) {
		t.Errorf("exited servers are %v, expected [child]", actual)
	}
	if _, err := NewMonitor(nodesFile); err == nil {
		t.Error("NewMonitor accepted a node that is not running")
	}
}
