package faults

import (
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// openIdleConnections opens more connections to each of voters than a voter serves on one event loop.
func (c *cluster) openIdleConnections(voters ...*node) (closeConnections func()) {
	const connectionCount = 40
	identity, err := pki.Load(c.getCertificateDirectory())
	laminatest.RequireNoError(c.t, err)
	var clients []*rpc.Client
	for range connectionCount {
		client := rpc.NewClient(identity.Dial)
		clients = append(clients, client)
		for _, voter := range voters {
			laminatest.WaitUntil(c.t, "a connection to a voter", func() error {
				_, err := client.Call(c.t.Context(), voter.peerAddress, wire.MethodGetTerm, nil)
				return err
			})
		}
	}
	return func() {
		for _, client := range clients {
			client.Close()
		}
	}
}

// The connections that follow the idle ones are served on rpc.ConnectionLoops. Verdicts move to the
// worker loop when the idle connections open, and back when they close.
func TestLoseLeaderWithManyConnections(t *testing.T) {
	requireFullSet(t)
	const voterCount = 3
	roles := slices.Concat(slices.Repeat([]string{"sequencer"}, voterCount), slices.Repeat([]string{"log,storage"}, 3))
	runScenario(t, clusterOptions{storeRoles: roles}, func(c *cluster) {
		for _, replaceLeader := range []func(leader *node){
			func(leader *node) { c.pauseNodes(leader); c.runLoadFor(shortFault); c.resumeNodes(leader) },
			func(leader *node) { c.killNodes(leader); c.waitForCommits(); c.startNodes(leader) },
			func(leader *node) { c.terminateNode(leader); c.waitForCommits(); c.startNodes(leader) },
		} {
			closeConnections := c.openIdleConnections(c.storeNodes[:voterCount]...)
			for _, n := range c.apiNodes[1:] {
				c.killNodes(n)
				c.startNodes(n)
				laminatest.WaitUntil(t, "a ready API node", n.checkReady)
			}
			c.waitForCommits()
			replaceLeader(c.findLeader())
			c.waitForCommits()
			closeConnections()
			c.waitUntilHealthy()
		}
	})
}
