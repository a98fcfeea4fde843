//go:build fdb

package fdb

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// ResolveVersionFrom is fetchStoreVersion on a cluster whose first answer is firstVersion.
func (s *Store) ResolveVersionFrom(ctx context.Context, firstVersion kv.Version) (kv.ReadVersion, error) {
	isFirstFetch := true
	return s.resolveVersion(ctx, func(ctx context.Context) (clusterVersion, error) {
		if isFirstFetch {
			isFirstFetch = false
			return clusterVersion{version: firstVersion}, nil
		}
		return s.fetchClusterVersion(ctx)
	})
}
