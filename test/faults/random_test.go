package faults

import (
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/history"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// injectRandomFaults starts each fault before recovery from the previous one has
// ended, on up to four nodes. No disk is lost, so every promise must still hold.
func (c *cluster) injectRandomFaults() {
	for range 25 {
		nodes, faults := c.listNodes(), c.listNodeFaults()
		c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		fault, targets := faults[c.random.IntN(len(faults))], nodes[:1+c.random.IntN(4)]
		fault.inject(targets...)
		time.Sleep(50 * time.Millisecond << c.random.IntN(8))
		fault.repair(targets...)
		time.Sleep(20 * time.Millisecond << c.random.IntN(7))
	}
}

func TestRandomFaultsDuringRangeMoves(t *testing.T) {
	requireFullSet(t)
	options := clusterOptions{usesProxies: true, storeArguments: []string{shortRebuildDelay, "--max-range-size=1MiB"}}
	runScenario(t, options, (*cluster).injectRandomFaults)
}

func TestRandomFaultsUnderContention(t *testing.T) {
	requireFullSet(t)
	options := clusterOptions{usesProxies: true, workload: history.Config{ClientCount: 150, MaxPayloadBytes: 2000}}
	runScenario(t, options, func(c *cluster) {
		c.runLoadFor(longFault)
		c.requireCounterIncrease("lamina_write_adds_total")
		c.requireCounterIncrease("lamina_write_forwards_total")
		c.requireCounterIncrease("lamina_write_group_calls_sum")
		c.injectRandomFaults()
	})
}

// requireCounterIncrease shows that the workload reaches a code path on some API node.
func (c *cluster) requireCounterIncrease(name string) {
	for _, n := range c.apiNodes {
		response, err := http.Get("http://" + n.adminAddress + "/metrics")
		laminatest.RequireNoError(c.t, err)
		metrics, err := io.ReadAll(response.Body)
		response.Body.Close()
		laminatest.RequireNoError(c.t, err)
		if line := regexp.MustCompile("(?m)^" + name + " [1-9].*").Find(metrics); line != nil {
			c.logEvent("%v has %s", n, line)
			return
		}
	}
	c.t.Errorf("%s is 0 on every API node", name)
}
