//go:build fdb

package fdb

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb/wallclock"
)

const (
	// minCommitVersionKey is what fdbrestore and fdbcli's advanceversion set. A change causes a recovery.
	minCommitVersionKey = "\xff/minRequiredCommitVersion"
	statusKey           = "\xff\xff/status/json"

	// maxControllerClockOffset is well below half of wallclock.RestoreMargin, so that nodes accept each other's advance.
	maxControllerClockOffset = time.Hour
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
// used, so that sequence numbers keep rising. It dates the backup by its clock samples,
// so the store must publish none until then. A sample that follows the restore thus means that this is done.
func (s *Store) advanceRestoredVersion(ctx context.Context, logger *slog.Logger) error {
	restoreVersion, readVersion, err := s.readPendingRestore(ctx)
	if err != nil || restoreVersion == 0 {
		return err
	}
	backup, err := s.readBackupSamples(ctx, readVersion)
	if err != nil || backup.Version > restoreVersion {
		return err
	}
	if !s.isClockConfirmed {
		// A degraded cluster's status can outlast ctx and readVersion. The next call then skips this.
		if err := s.checkClockOffset(s.ctx); err != nil {
			return err
		}
		s.isClockConfirmed = true
	}
	minVersion := backup.GetMinRestoredVersion(s.wallClock.Now())
	if readVersion > minVersion-kv.Version(wallclock.RestoreMargin.Microseconds()/2) {
		return nil
	}
	logger.Info("advancing FoundationDB's version, because its data was restored", "version", readVersion, "min_version", minVersion)
	if err := s.commitMinVersion(ctx, readVersion, minVersion); err != nil {
		return err
	}
	return s.advanceRestoredVersion(ctx, logger)
}

func (s *Store) readBackupSamples(ctx context.Context, readVersion kv.Version) (wallclock.Backup, error) {
	rows, err := s.readSampleRows(ctx, readVersion)
	var backup wallclock.Backup
	for _, row := range rows {
		if sample := decodeClockSample(row.Value); string(row.Key) == currentTimeKey {
			backup.PublishedTime = &sample
		} else {
			backup.Version, backup.Samples = max(backup.Version, decodeCommitVersion(row.Value)), append(backup.Samples, sample)
		}
	}
	return backup, err
}

// checkClockOffset compares this machine's clock with the cluster controller's, since no other API machine has published one yet.
func (s *Store) checkClockOffset(ctx context.Context) error {
	var encoded []byte
	err := s.runRead(ctx, func(transaction foundationdb.Transaction) (err error) {
		encoded, err = transaction.Get(foundationdb.Key(statusKey)).Get()
		return err
	})
	if err != nil {
		return err
	}
	var status struct {
		Cluster struct {
			UnixSeconds int64 `json:"cluster_controller_timestamp"`
		}
	}
	if err := json.Unmarshal(encoded, &status); err != nil {
		return fmt.Errorf("decode FoundationDB's status: %w", err)
	}
	if status.Cluster.UnixSeconds == 0 {
		return fmt.Errorf("%w: FoundationDB's status has no cluster_controller_timestamp", kv.ErrUnavailable)
	}
	localTime, controllerTime := s.wallClock.Now().UTC(), time.Unix(status.Cluster.UnixSeconds, 0).UTC()
	if localTime.Sub(controllerTime).Abs() > maxControllerClockOffset {
		return fmt.Errorf("cannot compute the restored backup's age: this machine's clock (%s) and that of FoundationDB's cluster controller (%s) differ by more than %v; correct the wrong one",
			localTime.Format(time.RFC3339), controllerTime.Format(time.RFC3339), maxControllerClockOffset)
	}
	return nil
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
