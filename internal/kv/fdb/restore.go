//go:build fdb

package fdb

import (
	"context"
	"encoding/binary"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// minCommitVersionKey is what fdbrestore and fdbcli's advanceversion set. A change causes a recovery.
	minCommitVersionKey = "\xff/minRequiredCommitVersion"
	// restoreVersionGap, ten years of versions, exceeds what a backup's source can have used after the backup.
	restoreVersionGap kv.Version = 10 * 365 * 24 * 3600 * 1_000_000
)

// PrepareRestoredData implements restore.ExternalStore.
//
// A metadata change gives clusterMetadataKey and metadataKey one versionstamp. fdbrestore
// restores the second, and ends by changing the first.
func (s *Store) PrepareRestoredData(ctx context.Context) (restoreVersion kv.Version, err error) {
	for {
		at, err := s.fetchClusterVersion(ctx)
		if err != nil {
			return 0, err
		}
		current, err := s.loadState(ctx, at)
		if err != nil {
			return 0, err
		}
		var stamp kv.Versionstamp
		copy(stamp[:], at.metadataStamp)
		if current.metadataVersion == 0 || current.metadataVersion == stamp.Version() {
			return 0, nil
		}
		restoreVersion = max(current.metadataVersion, stamp.Version())
		if at.version >= restoreVersion+restoreVersionGap {
			return restoreVersion, nil
		}
		if err := s.advanceVersion(ctx, at.version, restoreVersion+restoreVersionGap); err != nil {
			return 0, err
		}
	}
}

// advanceVersion fails if the cluster has recovered since readVersion. Its own recovery usually makes its outcome unknown.
func (s *Store) advanceVersion(ctx context.Context, readVersion, minVersion kv.Version) error {
	return s.runAttempt(ctx, func(transaction foundationdb.Transaction) error {
		transaction.SetReadVersion(int64(readVersion))
		if err := transaction.Options().SetAccessSystemKeys(); err != nil {
			return err
		}
		if err := transaction.AddReadConflictKey(foundationdb.Key(minCommitVersionKey)); err != nil {
			return err
		}
		transaction.Set(foundationdb.Key(minCommitVersionKey), binary.LittleEndian.AppendUint64(nil, uint64(minVersion)))
		return transaction.Commit().Get()
	})
}
