package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Each read arrives before its version. A loop that the applier does not wake answers only at its timeout.
func TestEveryLoopAnswersAWaitingReadWithTheRowsOfItsVersion(t *testing.T) {
	runScenario(t, func(h *harness, n *testNode) {
		var clients []*rpc.Client
		for index := range 2 * readLoopCount {
			clients = append(clients, rpc.NewClient(h.network.NewHost(fmt.Sprint("reader-", index)).Dial))
			defer clients[index].Close()
		}
		for step := range 120 { // This has fewer calls than callsPerSample, and covers each count of loops.
			version, value := h.getPosition().Version+wire.VersionsIn(stepInterval), fmt.Append(nil, step)
			request := new(newGet(version, []byte("b"))).Append(new(newGet(version, []byte("a"))).Append(nil))
			expected := wire.AppendReadValue(wire.AppendReadValue(nil, value), value)
			var readers sync.WaitGroup
			startTime := time.Now()
			for _, client := range clients {
				readers.Go(func() {
					response, err := client.Call(h.t.Context(), getAddress(n.config.ID), wire.MethodRead, request)
					if err != nil || !bytes.Equal(response, expected) {
						h.t.Errorf("step %d: response %q and error %v, expected %q", step, response, err, expected)
					}
				})
			}
			time.Sleep(time.Millisecond)
			h.commitMutations(kv.Set([]byte("a"), value), kv.Set([]byte("b"), value))
			h.commitMutations(parseSet("a=later"))
			readers.Wait()
			if elapsed := time.Since(startTime); step > 0 && elapsed >= maxInlineVersionWait { // Step 0 dials.
				h.t.Fatalf("step %d: the reads took %v of simulated time, expected no timeout", step, elapsed)
			}
			time.Sleep(5 * time.Millisecond)
		}
		n.expectWorkerReads(0)
		var usedLoops []bool
		for _, inline := range n.reader.Load().inline {
			inline.mu.Lock()
			usedLoops = append(usedLoops, len(inline.resultEnds) > 0)
			inline.mu.Unlock()
		}
		if len(usedLoops) != 1+readLoopCount || slices.Contains(usedLoops, false) {
			h.t.Errorf("the loops that have served a read are %v, expected all %d", usedLoops, 1+readLoopCount)
		}
	})
}
