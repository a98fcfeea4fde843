package placement

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A node connects to the leader, which shows nothing about the address that it advertises.
// So the leader calls back: a process registers, and its reports count, only while that
// address leads to it.

const (
	confirmationInterval = time.Second
	confirmationTimeout  = downTimeout
)

// confirmAddress returns nil if the process with node.ProcessID answers at node.Address, and follows this group.
func (c *Controller) confirmAddress(ctx context.Context, client *rpc.Client, node *wire.Node) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	description, err := wire.DescribeNode.Call(ctx, client, node.Address, struct{}{})
	if err != nil {
		return fmt.Errorf("the leader cannot reach node %q at its advertised address %s: %w", node.Name, node.Address, err)
	}
	if description.Node.ProcessID != node.ProcessID {
		return fmt.Errorf("the advertised address %s of node %q leads to another process, named %q; give each process its own name and address",
			node.Address, node.Name, description.Node.Name)
	}
	return wire.CheckCallerGroup(description.GroupID, c.config.Sequencer.GetState().GroupID)
}

// confirmRegistrant uses a new connection, because an open one may lead to the address's previous owner.
func (c *Controller) confirmRegistrant(ctx context.Context, node *wire.Node) error {
	client := c.config.Client.NewSibling()
	defer client.Close()
	if err := c.confirmAddress(ctx, client, node); err != nil {
		return rpc.Refusef("%v", err) // the node waits before it costs the leader another handshake
	}
	return nil
}

// hasLostAddress reports whether another node has registered at the node's address since.
func (c *cluster) hasLostAddress(node *nodeState) bool {
	return slices.ContainsFunc(c.nodes, func(other *nodeState) bool {
		return other.RegisteredEpoch > node.RegisteredEpoch && other.Address == node.Address
	})
}

// confirmReporter runs confirmAddress for the sender of report, once per confirmationInterval.
func (c *Controller) confirmReporter(ctx context.Context, report *wire.Report) error {
	var state *nodeState
	var unconfirmed *wire.Node
	err := c.useCluster(func(current *cluster) error {
		if err := wire.CheckCallerGroup(report.GroupID, current.GroupID); err != nil {
			return err
		}
		state = current.findNode(report.Node)
		if state != nil && current.hasLostAddress(state) {
			return errSuperseded // its exit closes the connections that still lead to it
		}
		// observeReport refuses a process that is not registered.
		if state != nil && state.ProcessID == report.ProcessID && current.now.Sub(state.confirmationTime) >= confirmationInterval {
			unconfirmed = state.Node
		}
		return nil
	})
	if unconfirmed == nil {
		return err
	}
	if err := c.confirmAddress(ctx, c.config.Client, unconfirmed); err != nil {
		return err
	}
	return c.useCluster(func(current *cluster) error {
		state.confirmationTime = current.now
		return nil
	})
}
