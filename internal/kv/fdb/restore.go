//go:build fdb

package fdb

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// minCommitVersionKey is what fdbrestore and fdbcli's advanceversion set. A change causes a recovery.
	minCommitVersionKey = "\xff/minRequiredCommitVersion"

	// A version is about a microsecond. restoreMargin covers wrong clocks, and the 100 s that each recovery skips.
	restoreMargin = 24 * time.Hour
	// maxRestoreAdvance bounds the work of a running fdbbackup, which visits each skipped second.
	maxRestoreAdvance = 365 * 24 * time.Hour
)

// GetPendingRestore implements restore.ExternalStore.
func (s *Store) GetPendingRestore(ctx context.Context) (restoreVersion kv.Version, err error) {
	restoreVersion, _, err = s.readPendingRestore(ctx)
	return restoreVersion, err
}

// readPendingRestore compares clusterMetadataKey and metadataKey, to which a metadata change gives one
// versionstamp. fdbrestore restores the second, and ends by changing the first. Stores with key prefixes
// share the first, so they recognize no restore.
func (s *Store) readPendingRestore(ctx context.Context) (restoreVersion, readVersion kv.Version, err error) {
	at, err := s.fetchClusterVersion(ctx)
	if err != nil {
		return 0, 0, err
	}
	current, err := s.loadState(ctx, at)
	if err != nil {
		return 0, 0, err
	}
	var stamp kv.Versionstamp
	copy(stamp[:], at.metadataStamp)
	if len(s.keyPrefix) > 0 || current.metadataVersion == 0 || current.metadataVersion == stamp.Version() {
		return 0, at.version, nil
	}
	return stamp.Version(), at.version, nil
}

// advanceRestoredVersion succeeds once the version exceeds any that the source of restored data can have
// used, so that sequence numbers keep rising. It dates the backup by the median of its clock samples,
// so the store must publish none until then. A sample that follows the restore thus means that this is done.
func (s *Store) advanceRestoredVersion(ctx context.Context, logger *slog.Logger) error {
	restoreVersion, readVersion, err := s.readPendingRestore(ctx)
	if err != nil || restoreVersion == 0 {
		return err
	}
	results, err := s.readRanges(ctx, readVersion, []kv.RangeRead{{Range: kv.PrefixRange([]byte(sampleKeyPrefix))}})
	if err != nil {
		return err
	}
	var sampleVersion kv.Version
	var ages []time.Duration
	for _, row := range results[0].Rows {
		if err := checkFormat(string(row.Key), row.Value, sampleValueSize); err != nil {
			return err
		}
		sampleVersion = max(sampleVersion, decodeCommitVersion(row.Value))
		ages = append(ages, s.wallClock.Now().Sub(decodeClockSample(row.Value).WallTime))
	}
	var backupAge time.Duration
	if len(ages) > 0 {
		backupAge = slices.Sorted(slices.Values(ages))[len(ages)/2]
	}
	// The result is the margin above the source's present version, whichever of its backups this is.
	advance := restoreMargin + min(max(0, backupAge), maxRestoreAdvance)
	minVersion := sampleVersion + kv.Version(advance.Microseconds())
	if sampleVersion > restoreVersion || readVersion > minVersion-kv.Version(restoreMargin.Microseconds()/2) {
		return nil
	}
	logger.Info("advancing FoundationDB's version, because its data was restored", "version", readVersion, "min_version", minVersion)
	if err := s.commitMinVersion(ctx, readVersion, minVersion); err != nil {
		return err
	}
	return s.advanceRestoredVersion(ctx, logger)
}

// commitMinVersion fails if the cluster has recovered since readVersion. Its own recovery usually makes its outcome unknown.
func (s *Store) commitMinVersion(ctx context.Context, readVersion, minVersion kv.Version) error {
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
