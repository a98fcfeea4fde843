// Package teststore opens the store that tests run on: the reference model by
// default, or an isolated key prefix of the FoundationDB cluster named by
// FDB_CLUSTER_FILE when built with the tag fdb.
//
// The model offers every capability, as the built-in store does, except in the second
// subtest of RunWithAndWithoutCapabilities. FoundationDB cannot run inside a
// testing/synctest bubble. Tests that need one, or the model's controls, use NewModel.
package teststore

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

const withoutCapabilities = "capabilities=off"

// RunWithAndWithoutCapabilities runs body in two subtests, which must get the same answers.
func RunWithAndWithoutCapabilities(t *testing.T, body func(*testing.T)) {
	t.Run("capabilities=on", body)
	t.Run(withoutCapabilities, body)
}

// NewModel returns an empty reference model for t.
func NewModel(t testing.TB) *kvtest.Model {
	if strings.Contains(t.Name(), withoutCapabilities) {
		return kvtest.NewModel()
	}
	return kvtest.NewCapableModel()
}

// Open returns an empty store that lasts until t ends.
func Open(t testing.TB) kv.Store {
	t.Helper()
	return OpenClients(t, 1)[0]
}
