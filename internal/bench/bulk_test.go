package bench

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/bulk"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestEveryBulkLoadCompletesCallsAndLeavesNoTable(t *testing.T) {
	for _, name := range bulk.ListLoads() {
		t.Run(name, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, server *testServer) {
				client := server.newClient(t, func(call *interceptedCall) (int, string) {
					time.Sleep(100 * time.Millisecond) // Otherwise the clock would never advance.
					return call.forward()
				})
				runner, err := bulk.NewRunner(client, "test", name+":1")
				laminatest.RequireNoError(t, err)
				laminatest.RequireNoError(t, runner.Prepare(t.Context()))
				duration := 150 * time.Millisecond
				if name == "wide-tables" || name == "expiring-tables" {
					duration = 2 * time.Second // Each table takes several calls.
				}
				result, err := runner.Run(t.Context(), duration)
				if err != nil || result.Latency.Count == 0 {
					t.Errorf("result is %+v with error %v, expected a completed call", result, err)
				}
				laminatest.RequireNoError(t, runner.DropTables(t.Context()))
				var output struct{ TableNames []string }
				laminatest.RequireNoError(t, client.CallJSON(t.Context(), wire.ListTables, wire.Object{}, &output))
				laminatest.RequireEqual(t, "table count", len(output.TableNames), 0)
			})
		})
	}
}
