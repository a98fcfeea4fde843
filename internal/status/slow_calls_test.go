package status

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func TestSlowCallsAreShownWithTheirMostFrequentCauses(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		var slowCalls []*prometheus.CounterVec
		for _, node := range c.apiNodes {
			options := prometheus.CounterOpts{Name: slowCallMetric}
			slowCalls = append(slowCalls, promauto.With(node.registry).NewCounterVec(options, []string{"phase", "peer"}))
		}
		stop := c.startRepeating(func() {
			c.apiNodes[0].countCalls("PutItem", "", 1000, time.Millisecond)
			slowCalls[0].WithLabelValues("append", c.Machines[2].Address).Add(30)
			slowCalls[1].WithLabelValues("append", c.Machines[2].Address).Add(30)
			slowCalls[0].WithLabelValues("forward", "api-1:7100").Add(25)
			slowCalls[1].WithLabelValues("admission", "").Add(10)
			slowCalls[1].WithLabelValues("loop", "").Add(5)
		})
		requireText(c.t, c.collect(),
			"100/s, or 10% of all calls. Longest phase: append on store-2 (60%), forward on api-1 (25%), admission (10%)")
		stop()
		time.Sleep((windowSampleCount + 1) * sampleInterval)
		if text := c.collect().BuildView().String(); strings.Contains(text, "Slow calls") {
			c.t.Errorf("the status still has slow calls:\n%s", text)
		}
	})
}
