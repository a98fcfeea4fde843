package store

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/client"
	"github.com/beacon-ledger/lamina/internal/store/feed"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Connection is a kv.Store on a cluster, with the parts that administration needs.
type Connection struct {
	*client.Client
	Transport *rpc.Client
	Locator   *locator.Locator
	Feed      *feed.Feed
	Seeds     []string
}

// Connect returns a connection that prefers the replicas near location. It does not wait for the store.
func Connect(dial rpc.Dialer, seeds []string, location wire.Location) *Connection {
	return newConnection(rpc.NewClient(dial), seeds, location)
}

// ConnectOnLoop is Connect for callers that are tasks of loop, which must outlive the connection.
func ConnectOnLoop(loop *eventloop.Loop, dial rpc.Dialer, seeds []string, location wire.Location) *Connection {
	return newConnection(rpc.NewClientOnLoop(loop, dial), seeds, location)
}

func newConnection(transport *rpc.Client, seeds []string, location wire.Location) *Connection {
	cluster := locator.New(transport, seeds)
	return &Connection{client.New(transport, cluster, location), transport, cluster, feed.New(transport, cluster, location), seeds}
}

// InitializeAndWait is InitializeAbove, unless the cluster exists. It waits until the cluster serves.
func (c *Connection) InitializeAndWait(ctx context.Context, addresses []string, firstVersion kv.Version) error {
	if err := InitializeAbove(ctx, c.Transport, addresses, firstVersion); err != nil && !errors.Is(err, ErrInitialized) {
		return err
	}
	_, err := c.GetReadVersion(ctx)
	return err
}

// GetFirstVersion returns the firstVersion that InitializeAbove was given, or 0.
func (c *Connection) GetFirstVersion(ctx context.Context) (kv.Version, error) {
	for c.Locator.GetTopology().Epoch == 0 {
		if _, err := c.GetReadVersion(ctx); err != nil {
			return 0, err
		}
	}
	return c.Locator.GetTopology().FirstVersion, nil
}

// IsFilled reports whether MarkFilled has been called, as of the newest known topology. Call GetFirstVersion first.
func (c *Connection) IsFilled() bool { return c.Locator.GetTopology().IsFilled }

// MarkFilled records, apart from any range, that a cluster with a first version has all its data.
func (c *Connection) MarkFilled(ctx context.Context) error {
	_, err := locator.CallLeader(ctx, c.Locator, wire.MarkFilled, struct{}{})
	return err
}

// GetStatus returns the leader's view of the cluster.
func (c *Connection) GetStatus(ctx context.Context) (wire.ClusterStatus, error) {
	return locator.CallLeader(ctx, c.Locator, wire.GetStatus, struct{}{})
}

// ListNodes returns the store nodes in the newest known topology. The slice is read-only.
func (c *Connection) ListNodes() []wire.Node { return c.Locator.GetTopology().Nodes }

// Close releases the connection.
func (c *Connection) Close() {
	c.Feed.Close()
	c.Client.Close()
	c.Locator.Close()
	c.Transport.Close()
}
