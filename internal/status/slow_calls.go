package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const slowCallMetric string = "lamina_api_slow_calls_total"

// maxSlowCauses bounds the causes in a Traffic.
const maxSlowCauses int = 3

// slowCause is the longest phase of a slow call, and the address of the node that it waited for, if any.
type slowCause struct {
	Phase string `json:"phase"`
	Peer  string `json:"peer,omitempty"`
}

// SlowCallRate is the slow calls per second with one cause.
type SlowCallRate struct {
	slowCause
	Rate float64 `json:"rate"`
}

// measureSlowCalls returns the rates between two samples that are seconds apart.
func measureSlowCalls(first, last *sample, seconds float64) (rates []SlowCallRate) {
	for cause, count := range last.slowCallCounts {
		if increase := count - first.slowCallCounts[cause]; increase > 0 {
			rates = append(rates, SlowCallRate{cause, increase / seconds})
		}
	}
	return rates
}

// sumSlowCalls returns the total rate, and the most frequent causes in descending order.
func sumSlowCalls(activities []*activity) (total float64, causes []SlowCallRate) {
	ratesByCause := map[slowCause]float64{}
	for _, node := range activities {
		for _, slow := range node.SlowCalls {
			ratesByCause[slow.slowCause] += slow.Rate
			total += slow.Rate
		}
	}
	for cause, rate := range ratesByCause {
		causes = append(causes, SlowCallRate{cause, rate})
	}
	slices.SortFunc(causes, func(a, b SlowCallRate) int {
		return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Phase, b.Phase), cmp.Compare(a.Peer, b.Peer))
	})
	return total, causes[:min(len(causes), maxSlowCauses)]
}

// formatSlowCalls needs a Traffic with slow calls.
func (r *Report) formatSlowCalls() string {
	traffic := r.Traffic
	var causes []string
	for _, cause := range traffic.SlowCauses {
		name := cause.Phase
		if cause.Peer != "" {
			name += " on " + r.findNodeName(cause.Peer)
		}
		causes = append(causes, fmt.Sprintf("%s (%s)", name, formatPercent(cause.Rate/traffic.Slow)))
	}
	return fmt.Sprintf("%s/s, or %s of all calls. Longest phase: %s",
		formatRate(traffic.Slow), formatPercent(getShare(traffic.Slow, traffic)), strings.Join(causes, ", "))
}

// findNodeName returns address itself if no node has it.
func (r *Report) findNodeName(address string) string {
	if index := slices.IndexFunc(r.Nodes, func(node StoreNode) bool { return node.Address == address }); index >= 0 {
		return r.Nodes[index].Name
	}
	if index := slices.IndexFunc(r.APINodes, func(node APINode) bool { return node.Address == address }); index >= 0 {
		return r.APINodes[index].Name
	}
	return address
}
