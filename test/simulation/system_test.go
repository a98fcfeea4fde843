package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/history"
)

const (
	// recoveryTimeout bounds rebuilds, drains, backfills and the final reads.
	recoveryTimeout     = 2 * time.Minute
	defaultRebuildDelay = 2 * time.Minute
	pollInterval        = 100 * time.Millisecond
)

var printsEvents = flag.Bool("events", false, "print each event at once, so that a passing or panicking run has a log too")

// system is a store with API nodes. One goroutine controls it.
type system struct {
	*storetest.Cluster
	t        *testing.T
	options  storetest.Options
	apiNodes []*apiNode
	// members holds the machines that have not been removed from the cluster.
	members      []*storetest.Machine
	lastTokenID  atomic.Int64
	requestHold  atomic.Pointer[requestHold]
	lateRequests sync.WaitGroup
}

// startSystem must be called in a bubble. The system stops when the test ends.
func startSystem(t *testing.T, options storetest.Options, apiNodeCount int, config table.Config) *system {
	var events bytes.Buffer
	var output io.Writer = &events
	if *printsEvents {
		output = os.Stderr
	}
	t.Cleanup(func() {
		time.Sleep(time.Minute) // lets the calls of killed processes time out
		if t.Failed() && !*printsEvents {
			t.Logf("event log:\n%s", &events)
		}
	})
	options.Logger = slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{ReplaceAttr: shortenTime}))
	s := &system{Cluster: storetest.Start(t, options), t: t, options: options}
	s.members = slices.Clone(s.Machines)
	for index := range apiNodeCount {
		node := &apiNode{name: fmt.Sprintf("api-%d", index), zone: s.ChooseZone(index), cluster: s.Cluster, config: config}
		s.PlaceHost(node.name, node.zone)
		node.startProcess()
		t.Cleanup(node.killProcess)
		s.apiNodes = append(s.apiNodes, node)
	}
	return s
}

func shortenTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
		return slog.String(slog.TimeKey, attribute.Value.Time().Format("15:04:05.0000"))
	}
	return attribute
}

func (s *system) logEvent(format string, arguments ...any) {
	s.Logger.Info("SIMULATION: " + fmt.Sprintf(format, arguments...))
}

// executeCall sends a call with one token to each API node in turn until it has a definite result.
func (s *system) executeCall(operation, body string) (history.Response, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), recoveryTimeout)
	defer cancel()
	request := history.Request{Operation: operation, Body: []byte(body), InvocationID: fmt.Sprint(s.lastTokenID.Add(1))}
	for attempt := 0; ; attempt++ {
		response, err := s.Send(ctx, attempt%len(s.apiNodes), request)
		if err == nil && !response.HasRetryAfter {
			return response, nil
		}
		request.IsRetry = true
		if !wait.Sleep(ctx, pollInterval) {
			return response, fmt.Errorf("%s: %w; last response: %s", operation, ctx.Err(), response.Body)
		}
	}
}

// requireSuccess returns the response body of a call that must succeed.
func (s *system) requireSuccess(operation, body string) []byte {
	s.t.Helper()
	response, err := s.executeCall(operation, body)
	if err != nil || response.Status != http.StatusOK {
		s.t.Fatalf("%s returned %s, error %v", operation, response.Body, err)
	}
	return response.Body
}

func (s *system) fetchStatus() (wire.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	return locator.CallLeader(ctx, s.Admin.Locator, wire.GetStatus, struct{}{})
}

// waitUntil fails the test with the cluster's state if isReached stays false for timeout.
func (s *system) waitUntil(description string, timeout time.Duration, isReached func() bool) {
	s.t.Helper()
	s.pollUntil(description, timeout, pollInterval, isReached)
}

func (s *system) pollUntil(description string, timeout, interval time.Duration, isReached func() bool) {
	s.t.Helper()
	startTime := time.Now()
	for ; !isReached(); time.Sleep(interval) {
		if time.Since(startTime) > timeout {
			s.t.Fatalf("timeout of %v waiting until %s; %s", timeout, description, s.describeState())
		}
	}
	s.logEvent("%s after %v", description, time.Since(startTime))
}

func (s *system) describeState() string {
	status, err := s.fetchStatus()
	statusJSON, _ := json.Marshal(status) // neither value has a field that can fail
	topologyJSON, _ := json.Marshal(s.Admin.Locator.GetTopology())
	var stacks bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a buffer never fails
	return fmt.Sprintf("problems %q, status error %v\nstatus: %s\ntopology: %s\n%s", status.Problems, err, statusJSON, topologyJSON, &stacks)
}

// waitUntilHealthy requires several healthy reports in a row, because the first
// ones can precede the leader's detection of a fault.
func (s *system) waitUntilHealthy() {
	s.t.Helper()
	unhealthyTime, recoveryStartTime := time.Now(), time.Now()
	s.waitUntil("the cluster is healthy", recoveryTimeout+cmp.Or(s.options.Policy.RebuildDelay, defaultRebuildDelay), func() bool {
		if time.Since(recoveryStartTime) > recoveryTimeout {
			s.t.Fatalf("timeout of %v waiting until the cluster is healthy; %s", recoveryTimeout, s.describeState())
		}
		status, err := s.fetchStatus()
		if s.hasUnreadableDatabase(&status) {
			recoveryStartTime = time.Now() // EIO proves no damage, so the rebuild waits like that of an absent node
		}
		if err != nil || !status.IsHealthy || len(status.Nodes) != len(s.members) ||
			slices.ContainsFunc(s.members, func(machine *storetest.Machine) bool { return !machine.IsReady() }) {
			unhealthyTime = time.Now()
		}
		return time.Since(unhealthyTime) > 3*wire.ReportInterval
	})
}

// verifyStoredData checks items against index entries and chunks, and replicas against each other.
func (s *system) verifyStoredData() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), recoveryTimeout)
	defer cancel()
	reports, err := s.apiNodes[0].process.Load().service.Verify(ctx, nil)
	if err != nil || len(reports) == 0 {
		s.t.Errorf("Verify returned %d reports, error %v", len(reports), err)
	}
	for _, report := range reports {
		if report.ProblemCount > 0 {
			s.t.Errorf("Verify found problems: %+v", report)
		}
	}
	s.CompareReplicas()
}

// hasUnreadableDatabase reports whether a node with a bad sector in its database does not follow the commit order.
func (s *system) hasUnreadableDatabase(status *wire.ClusterStatus) bool {
	return slices.ContainsFunc(s.members, func(machine *storetest.Machine) bool {
		return slices.Contains(status.Problems, "node "+machine.Name+" is catching up") && machine.Disk.HasBadSector(storetest.GetRoleDirectory(wire.RoleStorage))
	})
}
