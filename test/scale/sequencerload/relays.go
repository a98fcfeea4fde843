package main

import (
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/relay"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// buildLayout returns the relays of the bootstrapped topology, whose log and storage nodes are in this process.
func buildLayout() *relay.Layout {
	topology := new(wire.Topology).Apply(buildBootstrapRequest().Genesis)
	for index := voterCount; index < len(topology.Nodes); index++ {
		topology.Nodes[index].Address = getVoterAddress(voterCount + index)
	}
	return relay.NewLayout(topology, false)
}

// startStoreNodes starts a proxy for each log node, and returns a subscriber for each storage node.
func startStoreNodes(identity *pki.Identity, layout *relay.Layout) ([]*subscriber, error) {
	loops := make([]*eventloop.Loop, *storeLoopCount)
	for index := range loops {
		loop, err := eventloop.New()
		if err != nil {
			return nil, err
		}
		loops[index] = loop
	}
	var subscribers []*subscriber
	voters, relays := []string{getVoterAddress(0)}, map[string]bool{}
	for _, node := range layout.GetTopology().Nodes {
		relays[layout.FindOrderRelay(node.ID, voters)] = true
	}
	for index, node := range layout.GetTopology().Nodes[voterCount:] {
		loop := loops[index%len(loops)]
		listener, err := identity.Listen(node.Address)
		if err != nil {
			return nil, err
		}
		server, transport := rpc.NewServerOnLoop(loop, listener), rpc.NewClientOnLoop(loop, identity.Dial)
		if node.HasRole(wire.RoleLog) {
			relay.ServeForwarding(server, transport, func() *relay.Layout { return layout }, nil)
			continue
		}
		s := &subscriber{
			transport: transport, voter: getVoterAddress(1 + index%(voterCount-1)),
			parent: layout.FindOrderRelay(node.ID, voters),
		}
		if s.parent != "" && !*hasLeaves {
			continue
		}
		if relays[node.Address] && *hasLeaves {
			s.relay = new(relay.OrderRelay)
			s.relay.Serve(server)
		}
		subscribers = append(subscribers, s)
	}
	for _, s := range subscribers {
		s.subscribe(false)
	}
	return subscribers, nil
}
