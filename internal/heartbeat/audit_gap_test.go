package heartbeat

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestOnlyAKilledNodeIsReportedAsAnAuditGap(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		for _, successorAddress := range []string{"first", "other"} {
			t.Run(fmt.Sprint("killed ", isKilled, ", successor ", successorAddress), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { checkAuditGap(t, isKilled, successorAddress) })
			})
		}
	}
}

func checkAuditGap(t *testing.T, isKilled bool, successorAddress string) {
	store, output := kvtest.NewModel(), new(bytes.Buffer)
	logger := slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelError}))
	startSender := func(node *testNode, name, address string) *Sender {
		sender := NewSender(node, Node{Identity{Name: name}, address}, func([]Node) {})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { sender.Run(ctx, nil, logger) })
		node.stop = func() { cancel(); running.Wait() }
		time.Sleep(2 * Interval)
		return sender
	}
	first, second := &testNode{Store: store}, &testNode{Store: store}
	startSender(first, "api-1", "first")
	first.isDisconnected.Store(isKilled)
	first.stop()
	successor := startSender(second, "api-2", successorAddress)
	hasWarning := len(successor.ListProblems()) > 0
	time.Sleep(retention + Timeout)
	second.stop()

	laminatest.RequireEqual(t, "warning after the start", hasWarning, isKilled && successorAddress == "first")
	laminatest.RequireEqual(t, "warnings after the retention", len(successor.ListProblems()), 0)
	expectedCount := 0
	if isKilled {
		expectedCount = 1
	}
	laminatest.RequireEqual(t, "entries", strings.Count(output.String(), "\n"), expectedCount)
	laminatest.RequireEqual(t, "gaps", strings.Count(output.String(), `msg="audit gap" stopped_node=api-1`), expectedCount)
}
