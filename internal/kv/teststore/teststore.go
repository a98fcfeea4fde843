// Package teststore opens the store that tests run on: the reference model by
// default, or an isolated key prefix of the FoundationDB cluster named by
// FDB_CLUSTER_FILE when built with the tag fdb.
//
// FoundationDB cannot run inside a testing/synctest bubble. Tests that need one,
// or the model's controls, use kvtest.NewModel directly.
package teststore

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Open returns an empty store that lasts until t ends.
func Open(t testing.TB) kv.Store {
	t.Helper()
	return OpenClients(t, 1)[0]
}
