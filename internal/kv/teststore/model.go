//go:build !fdb

package teststore

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// OpenClients returns clientCount independent clients of one empty store.
func OpenClients(_ testing.TB, clientCount int) []kv.Store {
	model := kvtest.NewModel()
	clients := make([]kv.Store, clientCount)
	for i := range clients {
		clients[i] = model.NewClient()
	}
	return clients
}
