package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// ErrInitialized means that a node already belongs to a cluster.
var ErrInitialized = errors.New("the cluster is already initialized")

// Initialize creates a cluster from the empty store nodes at addresses, waiting
// until all of them answer. One node gives one copy of the data, and three or
// more give three. Nodes never form a cluster without this call.
func Initialize(ctx context.Context, client *rpc.Client, addresses []string) error {
	return InitializeAbove(ctx, client, addresses, 0)
}

// InitializeAbove is Initialize for a cluster whose versions are all above firstVersion.
func InitializeAbove(ctx context.Context, client *rpc.Client, addresses []string, firstVersion kv.Version) error {
	client = client.NewSiblingWithoutGroup() // The new cluster is none that client follows.
	defer client.Close()
	nodes, err := describeEmptyNodes(ctx, client, addresses)
	if err != nil {
		return err
	}
	for index, node := range nodes {
		if slices.ContainsFunc(nodes[:index], func(other wire.Node) bool { return other.Name == node.Name }) {
			return fmt.Errorf("two store nodes are named %q; give each its own --name", node.Name)
		}
		if node.Region == "" && slices.ContainsFunc(nodes, func(other wire.Node) bool { return other.Region != "" }) {
			return fmt.Errorf("store node %q has no region, but others have one; give --region to all or to none", node.Name)
		}
		if err := placement.CheckLocation(&node, nodes); err != nil {
			return err
		}
	}
	request, err := planCluster(nodes)
	if err != nil {
		return err
	}
	request.Genesis[0].FirstVersion = firstVersion
	isCreated, err := wire.Bootstrap.Call(ctx, client, request.Voters[0].Address, request)
	if err == nil && !isCreated {
		return ErrInitialized
	}
	return err
}

// describeEmptyNodes returns ErrInitialized as soon as any node reports a cluster, even if others are down.
func describeEmptyNodes(ctx context.Context, client *rpc.Client, addresses []string) ([]wire.Node, error) {
	nodes := make([]wire.Node, len(addresses))
	calls, ctx := errgroup.WithContext(ctx)
	for index, address := range addresses {
		calls.Go(func() error {
			description, err := waitForDescription(ctx, client, address)
			if err != nil {
				return fmt.Errorf("store node %s: %w", address, err)
			}
			if description.IsInitialized {
				return ErrInitialized
			}
			nodes[index] = description.Node
			return nil
		})
	}
	return nodes, calls.Wait()
}

// waitForDescription retries until ctx ends, and then returns the last failure that ctx did not cause.
func waitForDescription(ctx context.Context, client *rpc.Client, address string) (wire.NodeDescription, error) {
	var lastError error
	for {
		description, err := wire.DescribeNode.Call(ctx, client, address, struct{}{})
		if err == nil {
			return description, nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if !wait.Sleep(ctx, locator.RetryInterval) {
			return description, lastError
		}
	}
}

func planCluster(nodes []wire.Node) (wire.BootstrapRequest, error) {
	replicationFactor := 3
	if len(nodes) == 1 {
		replicationFactor = 1
	}
	nodesByRole := map[wire.Role][]wire.Node{}
	for _, role := range []wire.Role{wire.RoleSequencer, wire.RoleLog, wire.RoleStorage} {
		nodesByRole[role] = slices.DeleteFunc(slices.Clone(nodes), func(node wire.Node) bool { return !node.HasRole(role) })
		if count := len(nodesByRole[role]); count < replicationFactor {
			return wire.BootstrapRequest{}, fmt.Errorf("%d of the listed store nodes have the %s role; list at least %d", count, role, replicationFactor)
		}
	}
	voterCount := replicationFactor
	if len(nodesByRole[wire.RoleSequencer]) >= 5 {
		voterCount = 5
	}
	request := wire.BootstrapRequest{
		Voters:  placement.ChooseAcrossDomains(nodesByRole[wire.RoleSequencer], voterCount),
		Genesis: placement.NewGenesis(nodes, replicationFactor),
	}
	return request, checkRegionLayout(&request)
}

// checkRegionLayout refuses a cluster that has several regions, but would not survive the loss of each.
func checkRegionLayout(request *wire.BootstrapRequest) error {
	topology := new(wire.Topology).Apply(request.Genesis)
	risk := placement.DescribeLayoutRisk(topology, placement.ListNames(request.Voters))
	if risk != "" && len(topology.ListLeaderRegions()) > 1 {
		return fmt.Errorf("%s; list equal numbers of store nodes in three regions, of which one may lack the storage role", risk)
	}
	return nil
}

// isInitialized also keeps a node that was not a voter from joining a second cluster with the first one's data.
func (n *Node) isInitialized() bool {
	return n.sequencer.HasState() || n.locator.GetGroupID() != 0 || n.sequencer.GetContactAddress() != "" || hasData(&n.config)
}

func (n *Node) describeNode(context.Context, struct{}) (wire.NodeDescription, error) {
	sequencers := slices.Concat(n.sequencer.GetMemberAddresses(), n.locator.GetVoters())
	if address := n.sequencer.GetContactAddress(); len(sequencers) == 0 && address != "" {
		sequencers = []string{address}
	}
	return wire.NodeDescription{
		Node: n.config.Self, IsInitialized: n.isInitialized(), HasJoined: n.hasJoined.Load(), Sequencers: sequencers, GroupID: n.locator.GetGroupID(),
		MissingFormerVoters: n.sequencer.GetMissingFormerVoters(), MissingVoters: n.sequencer.GetMissingVoters(),
	}, nil
}

func (n *Node) bootstrapCluster(ctx context.Context, request wire.BootstrapRequest) (isCreated bool, err error) {
	if n.isInitialized() {
		return false, nil
	}
	err = n.sequencer.Bootstrap(ctx, request)
	if errors.Is(err, sequencer.ErrHasState) {
		return false, nil
	}
	return err == nil, err
}
