package status

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestAPINodesCutOffFromTheStoreDoNotServe(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		blockStore := func(host string) {
			for _, machine := range c.Machines {
				c.Network.Block(host, machine.Name)
			}
			time.Sleep(5 * time.Second)
		}
		blockStore("api-0")
		report := c.collect()
		requireText(c.t, report, "tolerated: 1 store node, 0 API nodes - warning: API nodes that are not ready: api-0 (",
			"API nodes that still serve: 1 of 2", "api-0:7100 not ready", "api-1:7100 up")
		laminatest.RequireEqual(c.t, "health with one ready API node", report.IsHealthy, true)

		blockStore("api-1")
		requireText(c.t, c.collect(), "NOT HEALTHY. No API node is serving calls.", "no API node can serve calls; not ready: api-0")

		c.Network.Heal()
		time.Sleep(10 * time.Second)
		laminatest.RequireEqual(c.t, "problems and warnings after the cut", c.collect().Details, []health.Problem{})
	})
}

func TestReadinessMetricToleratesTwoFailedChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, results := prometheus.NewRegistry(), make(chan error)
		readiness := NewReadiness(func(context.Context) error { return <-results }, registry)
		laminatest.RequireEqual(t, "lamina_api_ready before the first check", testutil.ToFloat64(registry), 0.0)
		go readiness.Run(t.Context())
		failure := errors.New("the store is unreachable")
		for _, step := range []struct {
			result   error
			expected float64
		}{{failure, 0}, {nil, 1}, {failure, 1}, {failure, 1}, {nil, 1}, {failure, 1}, {failure, 1}, {failure, 0}, {nil, 1}} {
			results <- step.result
			synctest.Wait()
			laminatest.RequireEqual(t, "lamina_api_ready", testutil.ToFloat64(registry), step.expected)
		}
	})
}
