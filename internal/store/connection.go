package store

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/client"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Connection is a kv.Store on a cluster, with the parts that administration needs.
type Connection struct {
	*client.Client
	Transport *rpc.Client
	Locator   *locator.Locator
}

// Connect returns a connection that prefers the replicas in zone. It does not wait for the store.
func Connect(dial rpc.Dialer, seeds []string, zone string) *Connection {
	transport := rpc.NewClient(dial)
	cluster := locator.New(transport, seeds)
	return &Connection{client.New(transport, cluster, zone), transport, cluster}
}

// InitializeAndWait creates the cluster unless it exists, and waits until it serves.
func (c *Connection) InitializeAndWait(ctx context.Context, addresses []string) error {
	if err := Initialize(ctx, c.Transport, addresses); err != nil && !errors.Is(err, ErrInitialized) {
		return err
	}
	_, err := c.GetReadVersion(ctx)
	return err
}

// GetStatus returns the leader's view of the cluster.
func (c *Connection) GetStatus(ctx context.Context) (wire.ClusterStatus, error) {
	return locator.CallLeader(ctx, c.Locator, wire.GetStatus, struct{}{})
}

// Close releases the connection.
func (c *Connection) Close() {
	c.Client.Close()
	c.Locator.Close()
	c.Transport.Close()
}
