package kvtest

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxRecentVersionAge leaves a transaction part of its lifetime to run in.
const maxRecentVersionAge = kv.TransactionLifetime / 2

// Client is one node's handle on a Model. Its recent version is as stale as the
// contract allows: only its own commits and conflicts advance it, until it is
// older than half of kv.TransactionLifetime.
type Client struct {
	*Model
	// recent is guarded by Model.mutex.
	recent kv.ReadVersion
}

// NewClient returns a handle whose recent version starts at the current version.
func (m *Model) NewClient() *Client {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Client{Model: m, recent: m.appendSnapshot().at}
}

// GetRecentReadVersion implements kv.Store.
func (c *Client) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	if err := checkContext(ctx); err != nil {
		return kv.ReadVersion{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getStoreTime()-c.recent.StoreTime > maxRecentVersionAge {
		c.recent = c.appendSnapshot().at
	}
	return c.recent, nil
}

// Commit implements kv.Store.
func (c *Client) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	return c.commit(ctx, request, &c.recent)
}

// NewClients returns clientCount new clients.
func (m *Model) NewClients(clientCount int) []kv.Store {
	clients := make([]kv.Store, clientCount)
	for i := range clients {
		clients[i] = m.NewClient()
	}
	return clients
}
