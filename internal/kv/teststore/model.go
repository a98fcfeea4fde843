//go:build !fdb

package teststore

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// OpenClients returns clientCount independent clients of one empty store.
func OpenClients(t testing.TB, clientCount int) []kv.Store {
	return NewModel(t).NewClients(clientCount)
}
