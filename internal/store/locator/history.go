package locator

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

type supersededTopology struct {
	*wire.Topology
	endTime time.Time
}

func (l *Locator) setTopology(topology *wire.Topology) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.superseded = slices.DeleteFunc(l.superseded, func(old supersededTopology) bool {
		return time.Since(old.endTime) > kv.TransactionLifetime
	})
	previous := l.topology.Load()
	if topology.Epoch <= previous.Epoch { // concurrent fetches can end in any order
		return
	}
	l.topology.Store(topology)
	if previous.Epoch > 0 {
		l.superseded = append(l.superseded, supersededTopology{previous, time.Now()})
	}
}

// GetFormerReplicas returns the nodes that recently held key, possibly with
// repeats. After a move, only they can serve the versions before it.
func (l *Locator) GetFormerReplicas(key []byte) []wire.NodeID {
	l.mu.Lock()
	defer l.mu.Unlock()
	var replicas []wire.NodeID
	for _, old := range l.superseded {
		replicas = append(replicas, old.Ranges[old.FindRange(key)].Replicas...)
	}
	return replicas
}
