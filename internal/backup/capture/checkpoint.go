package capture

import (
	"context"
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// checkCheckpoint keeps a cluster from adding its commits to a location that lacks the
// chain, or to a chain that has gone on without it. It returns the stored checkpoint, if that is readable.
func (c *coordinator) checkCheckpoint(ctx context.Context, state *State) (archive.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	checkpoint, err := archive.ReadExpectedCheckpoint(ctx, c.config.Location, *state.Chain)
	return checkpoint, c.compareCheckpoint(ctx, state, checkpoint, err)
}

// compareCheckpoint is checkCheckpoint for the results of archive.ReadCheckpoint.
func (c *coordinator) compareCheckpoint(ctx context.Context, state *State, checkpoint archive.Checkpoint, err error) error {
	switch {
	case errors.Is(err, blob.ErrNotFound):
		// A snapshot after state.SnapshotTime proves nothing, since a failed round may have left it under the mount point.
		if snapshots, err := archive.ListSnapshots(ctx, c.config.Location, state.Chain.ID); err != nil {
			return err
		} else if len(snapshots) > 0 && snapshots[0].Time <= state.SnapshotTime && state.Chain.FirstTime != 0 {
			if err := archive.InitializeLocation(ctx, c.config.Location); err != nil { // The snapshot identifies the location.
				return err
			}
			return c.writeCheckpoint(ctx, *state.Chain) // the audit finds any other missing file
		}
		return fmt.Errorf("%w: %s", errChainMissing, c.config.Location)
	case errors.Is(err, archive.ErrDamaged):
		return nil // this round rewrites it
	case err == nil && checkpoint.Version < state.Chain.Version && checkpoint.LatestTime >= state.Chain.LatestTime:
		return errChainDiverged // A copy of this cluster has saved the same seconds with other commits.
	case err == nil && checkpoint.Version < state.Chain.Version:
		c.auditor.requestFullAudit() // the location may be an older copy
		return nil
	case err != nil || checkpoint.Version <= state.Cursor:
		return err
	}
	// A round that ended before it saved its state leaves a checkpoint at a record of this cluster's order.
	at, err := c.config.Store.GetReadVersion(ctx)
	if err != nil {
		return err
	}
	_, err = c.config.Feed.ListOrderRecordHeaders(ctx, checkpoint.Version)
	if checkpoint.Version > at.Version || errors.Is(err, kv.ErrHistoryLost) {
		return errChainDiverged
	}
	return err
}

func (c *coordinator) buildCheckpoint(chain archive.Chain) archive.Checkpoint {
	return archive.Checkpoint{Chain: chain, Horizon: c.lease.State.Horizon, DamagedFiles: c.damagedFiles}
}

func (c *coordinator) writeCheckpoint(ctx context.Context, chain archive.Chain) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	return archive.WriteCheckpoint(ctx, c.config.Location, c.buildCheckpoint(chain))
}

func (c *coordinator) advanceCheckpoint(ctx context.Context, stored archive.Checkpoint, chain archive.Chain) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	if err := archive.AdvanceCheckpoint(ctx, c.config.Location, stored, c.buildCheckpoint(chain)); err != nil {
		return err
	}
	if c.hasRefreshedCheckpoint || chain.Version <= c.startVersion {
		return nil
	}
	// Releases up to 0.3.0 read only the first file. With a commit from after the upgrade, it
	// keeps them from extending the chain if they start from older copies of the data directories.
	err := archive.RefreshFirstCheckpoint(ctx, c.config.Location, c.buildCheckpoint(chain))
	c.hasRefreshedCheckpoint = err == nil
	return err
}
