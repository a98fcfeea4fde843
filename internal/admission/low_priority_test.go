package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The calls are admitted together, since their cost is known only after their first read.
func TestLowPriorityCallsWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		var calls sync.WaitGroup
		for index := range 100 {
			calls.Go(func() {
				err := runCall(gate, Caller{Priority: PriorityLow}, func(ctx context.Context) error {
					time.Sleep(time.Millisecond)
					return spendFor(6<<20, 100*time.Millisecond)(ctx)
				})
				if err != nil {
					t.Errorf("call %d on an idle node: %v", index, err)
				}
			})
		}
		calls.Wait()
		if gate.heldBytes != 0 || gate.runningCount != 0 {
			t.Errorf("heldBytes is %d and runningCount is %d after the calls, expected 0", gate.heldBytes, gate.runningCount)
		}
	})
}
