package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const probeReadInterval = 5 * time.Millisecond

// sendProbeReads stands in for small calls during one control interval. A node that has
// only bulk calls needs that to see, without delay, what it does to those of other nodes.
func (g *Gate) sendProbeReads(ctx context.Context, tasks *sync.WaitGroup) {
	for index := range controlInterval / probeReadInterval {
		tasks.Go(func() {
			time.Sleep(index * probeReadInterval)
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			start := time.Now()
			// A failure is either slow, or says nothing about load.
			_ = kv.ReadSnapshot(ctx, g.config.Store, func(snapshot *kv.Snapshot) error {
				_, err := snapshot.Get(ctx, [][]byte{keys.AbsentProbeKey(uint8(rand.Uint32()))})
				return err
			})
			g.latencies[kindProbe].record(time.Since(start))
		})
	}
}
