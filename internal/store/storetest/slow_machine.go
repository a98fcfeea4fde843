package storetest

import (
	"context"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

// StartStopCycle pauses the machine's input and output for stopDuration of each period, until end is called
// or the test ends. Timers are never late in a bubble, so the node's scheduling delay is set to match.
func (m *Machine) StartStopCycle(stopDuration, period time.Duration) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	network, host := m.cluster.Network, m.Host
	m.schedulingDelay.Store(int64(stopDuration * stopDuration / (2 * period)))
	var worker sync.WaitGroup
	worker.Go(func() {
		for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, period-stopDuration) {
			network.SetPaused(host, true)
			wait.Sleep(ctx, stopDuration)
			network.SetPaused(host, false)
		}
	})
	end = sync.OnceFunc(func() {
		cancel()
		worker.Wait()
		m.schedulingDelay.Store(0)
	})
	m.cluster.t.Cleanup(end)
	return end
}

func (m *Machine) getSchedulingDelay() time.Duration { return time.Duration(m.schedulingDelay.Load()) }
