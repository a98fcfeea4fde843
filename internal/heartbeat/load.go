package heartbeat

import (
	"cmp"
	"maps"
	"slices"
)

// These keep a heartbeat and the summary within one store value.
const (
	maxNodeDemandCount    int = 256
	maxSummaryDemandCount int = 1024
)

// Demand is the attempted calls and the used units per second under one rate limit.
type Demand struct {
	Attempts float32 `json:"attempts"`
	Units    float32 `json:"units"`
}

// Load holds the recent rates of one node, or the sums of several.
type Load struct {
	// InteractiveRate is the cost per second of the calls that batch work yields to.
	InteractiveRate int64 `json:"interactive_rate,omitempty"`
	// InteractiveNodeCount counts the nodes that have such calls.
	InteractiveNodeCount int64 `json:"interactive_node_count,omitempty"`
	// Demands is keyed by a hash of what the limit applies to.
	Demands map[uint64]Demand `json:"demands,omitempty"`
}

// LoadSource is the admission control of a node.
type LoadSource interface {
	// TakeLoad returns the rates since its last call.
	TakeLoad() Load
	// HasNewLoad reports whether TakeLoad would return interactive calls, or demands, while its last result had none.
	HasNewLoad() bool
	// SetPeerLoad takes the sum of the other nodes' loads.
	SetPeerLoad(Load)
}

func (l Load) isEmpty() bool { return l.InteractiveNodeCount == 0 && len(l.Demands) == 0 }

// lacksKindOf reports whether other has interactive calls, or demands, and l has none.
func (l Load) lacksKindOf(other Load) bool {
	lacksInteractiveCalls := l.InteractiveNodeCount == 0 && other.InteractiveNodeCount > 0
	return lacksInteractiveCalls || (len(l.Demands) == 0 && len(other.Demands) > 0)
}

// addLoad adds other if sign is 1, and subtracts it if sign is -1. No rate becomes negative.
func (l *Load) addLoad(other Load, sign int64) {
	l.InteractiveRate = max(0, l.InteractiveRate+sign*other.InteractiveRate)
	l.InteractiveNodeCount = max(0, l.InteractiveNodeCount+sign*other.InteractiveNodeCount)
	for id, demand := range other.Demands {
		if l.Demands == nil {
			l.Demands = map[uint64]Demand{}
		}
		sum, factor := l.Demands[id], float32(sign)
		l.Demands[id] = Demand{max(0, sum.Attempts+factor*demand.Attempts), max(0, sum.Units+factor*demand.Units)}
	}
}

// limitDemands keeps the maxCount demands with the most attempts.
func (l *Load) limitDemands(maxCount int) {
	if len(l.Demands) <= maxCount {
		return
	}
	ids := slices.SortedFunc(maps.Keys(l.Demands), func(x, y uint64) int {
		return cmp.Compare(l.Demands[y].Attempts, l.Demands[x].Attempts)
	})
	for _, id := range ids[maxCount:] {
		delete(l.Demands, id)
	}
}
