//go:build !fdb

package teststore

import (
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// OpenClients returns clientCount independent clients of one empty store.
func OpenClients(t testing.TB, clientCount int) []kv.Store {
	return NewModel(t).NewClients(clientCount)
}

// RunOnStoreClock runs body in simulated time, so that no timeout depends on the speed of the machine.
func RunOnStoreClock(t *testing.T, body func(*testing.T)) {
	synctest.Test(t, body)
}
