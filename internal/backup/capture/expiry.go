package capture

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const expiryInterval = time.Minute

func (r *Runner) runExpiry(ctx context.Context) {
	for wait.Sleep(ctx, expiryInterval) {
		if err := r.deleteExpiredFiles(ctx); err != nil && ctx.Err() == nil {
			r.config.Logger.Warn("deleting expired backup files failed and will be retried", "error", err)
		}
	}
}

// deleteExpiredFiles deletes what only the times before the stored horizon need. It touches
// only this cluster's chains, and deletes no restorable one during a gap.
func (r *Runner) deleteExpiredFiles(ctx context.Context) error {
	var status *Status
	var chains []*archive.Chain
	var now kv.Version
	err := jobs.RunTransaction(ctx, r.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		if status, err = ReadStatus(ctx, transaction); err == nil {
			chains, err = listClosedChains(ctx, transaction)
		}
		now = transaction.At.Version
		return err
	})
	if err != nil {
		return err
	}
	// Versions never run ahead of real time, so a clock that steps forward deletes nothing.
	hasExpired := func(second archive.Second, version kv.Version) bool {
		return second < status.Horizon && convertVersions(now-version) >= status.Retention
	}
	isInGap := status.Chain != nil && status.Chain.FirstTime == 0
	for _, chain := range chains {
		switch {
		case chain.FirstTime != 0 && isInGap:
		case hasExpired(chain.LatestTime, chain.Version):
			err = r.deleteChain(ctx, chain.ID, status.Horizon)
		default:
			err = r.deleteExpiredSnapshots(ctx, chain.ID, hasExpired)
		}
		if err != nil {
			return err
		}
	}
	if status.Chain == nil {
		return nil
	}
	return r.deleteExpiredSnapshots(ctx, status.Chain.ID, hasExpired)
}

// deleteChain spares a chain that another cluster, of which this one is a copy, has extended past horizon.
func (r *Runner) deleteChain(ctx context.Context, chainID string, horizon archive.Second) error {
	if checkpoint, err := archive.ReadCheckpoint(ctx, r.config.Location, chainID); err != nil && !errors.Is(err, archive.ErrDamaged) {
		return err
	} else if checkpoint.LatestTime >= horizon {
		return nil
	}
	if err := archive.DeleteChain(ctx, r.config.Location, chainID); err != nil {
		return err
	}
	return jobs.RunTransaction(ctx, r.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		transaction.Write(kv.Clear(keys.ClosedBackupChain(chainID)))
		return nil
	})
}

// deleteExpiredSnapshots deletes each snapshot whose successor can restore the horizon.
func (r *Runner) deleteExpiredSnapshots(ctx context.Context, chainID string, hasExpired func(archive.Second, kv.Version) bool) error {
	snapshots, err := archive.ListSnapshots(ctx, r.config.Location, chainID)
	for i := 1; i < len(snapshots) && err == nil && hasExpired(snapshots[i].Time, snapshots[i].Begin); i++ {
		err = archive.DeleteSnapshot(ctx, r.config.Location, chainID, snapshots[i-1], snapshots[i])
	}
	return err
}
