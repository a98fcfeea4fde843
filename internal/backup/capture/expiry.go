package capture

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// hasExpired checks the version too. Versions never run ahead of real time, so a clock that steps forward deletes nothing.
func (s *Status) hasExpired(second archive.Second, version kv.Version) bool {
	return second < s.Horizon && convertVersions(s.version-version) >= s.Retention
}

// deleteExpiredFiles deletes what only the times before the stored horizon need. It touches only
// this cluster's chains, and deletes no restorable one while the running chain restores nothing recent.
// An error in one chain does not keep the files of another.
func (a *auditor) deleteExpiredFiles(ctx context.Context, status *Status, audits map[string]chainAudit) (err error) {
	isInGap := status.Chain != nil && (status.Chain.FirstTime == 0 || audits[status.Chain.ID].NewestDamage != nil)
	for _, chain := range status.closedChains {
		switch audit := audits[chain.ID]; {
		case chain.FirstTime != 0 && isInGap:
		case status.hasExpired(chain.GetExpiryTime(), chain.Version):
			err = errors.Join(err, a.deleteChain(ctx, *chain, status.Horizon))
		case len(audit.Windows) > 0:
			err = errors.Join(err, a.maintainClosedChain(ctx, status, *chain, audit))
		}
	}
	if status.Chain == nil {
		return err
	}
	return errors.Join(err, a.deleteSnapshots(ctx, status, status.Chain.ID, audits[status.Chain.ID].listExpiredSnapshots(status)))
}

// deleteChain spares a chain that another cluster, of which this one is a copy, has extended past horizon.
func (a *auditor) deleteChain(ctx context.Context, chain archive.Chain, horizon archive.Second) error {
	if chain.LatestTime >= horizon { // The chain precedes a reset of the time.
		horizon = chain.LatestTime + archive.MaxRoundSeconds + 1
	}
	if checkpoint, err := archive.ReadCheckpoint(ctx, a.config.Location, chain.ID); err != nil && !errors.Is(err, archive.ErrDamaged) {
		return err
	} else if checkpoint.LatestTime >= horizon {
		return nil
	}
	if err := archive.DeleteChain(ctx, a.config.Location, chain); err != nil {
		return err
	}
	if err := a.saveExpiredVersion(ctx, chain.ID, 0); err != nil {
		return err
	}
	return a.lease.Commit(ctx, func(transaction *kv.Transaction) error {
		transaction.Write(kv.Clear(keys.ClosedBackupChain(chain.ID)))
		return nil
	})
}

// maintainClosedChain deletes the expired snapshots of a chain whose checkpoint the coordinator no longer
// writes. It first rewrites that checkpoint if it is lost or out of date, or would claim their times.
func (a *auditor) maintainClosedChain(ctx context.Context, status *Status, chain archive.Chain, audit chainAudit) error {
	checkpoint, err := archive.ReadCheckpoint(ctx, a.config.Location, chain.ID)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	expired := audit.listExpiredSnapshots(status)
	if checkpoint.LatestTime < chain.LatestTime {
		checkpoint.Chain = chain
	} else if len(expired) < 2 {
		return nil
	}
	checkpoint.Horizon = status.Horizon
	if err := archive.WriteCheckpoint(ctx, a.config.Location, checkpoint); err != nil && !blob.IsFull(err) {
		return err
	}
	return a.deleteSnapshots(ctx, status, chain.ID, expired)
}

// listExpiredSnapshots returns the snapshots up to the newest undamaged one that can restore the horizon.
func (c chainAudit) listExpiredSnapshots(status *Status) []archive.Snapshot {
	for index, snapshot := range slices.Backward(c.snapshots) {
		if status.hasExpired(snapshot.Time, snapshot.Begin) && slices.Contains(c.IntactSnapshots, snapshot) {
			return c.snapshots[:index+1]
		}
	}
	return nil
}

// deleteSnapshots deletes all but the last of snapshots.
func (a *auditor) deleteSnapshots(ctx context.Context, status *Status, chainID string, snapshots []archive.Snapshot) error {
	expiredVersion := status.ExpiredVersions[chainID]
	for i := 1; i < len(snapshots); i++ {
		if snapshots[i-1].Begin <= expiredVersion { // An operator has copied expired files back.
			expiredVersion = 0
		}
		if err := archive.DeleteSnapshot(ctx, a.config.Location, chainID, expiredVersion, snapshots[i-1], snapshots[i]); err != nil {
			return err
		}
		// The next expiry lists these names once more, since a copy or a delayed write can still add files among them.
		expiredVersion = snapshots[i-1].Begin
		if err := a.saveExpiredVersion(ctx, chainID, expiredVersion); err != nil {
			return err
		}
	}
	return nil
}

// saveExpiredVersion updates Findings.ExpiredVersions. Version 0 removes the chain from it.
func (a *auditor) saveExpiredVersion(ctx context.Context, chainID string, version kv.Version) error {
	return a.lease.Commit(ctx, func(transaction *kv.Transaction) error {
		findings, err := readFindings(ctx, transaction)
		if err != nil {
			return err
		}
		versions := map[string]kv.Version{}
		maps.Copy(versions, findings.ExpiredVersions)
		versions[chainID], findings.ExpiredVersions = version, versions
		if version == 0 {
			delete(versions, chainID)
		}
		return findings.write(transaction)
	})
}

// fullExpiryInterval separates one node's expiry passes while the location is full.
const fullExpiryInterval = 30 * time.Second

// expireWhileFull advances the horizon and has the auditor delete what has expired. Both otherwise need a round that succeeds.
// It does not wait for the audit, which can take longer than the store holds its log.
func (c *coordinator) expireWhileFull(ctx context.Context) error {
	if c.hasStartedExpiry || time.Since(c.fullExpiryTime) < fullExpiryInterval {
		return nil
	}
	c.hasStartedExpiry, c.fullExpiryTime = true, time.Now()
	err := c.lease.Change(ctx, func(transaction *kv.Transaction, state *State) error {
		policy, err := c.updatePolicy(ctx, transaction)
		if state.Chain != nil {
			// The last state that was saved stays restorable.
			policy.PinnedTime = min(state.Chain.LatestTime, cmp.Or(policy.PinnedTime, archive.OpenEnd))
		}
		state.updateHorizon(transaction.At, policy)
		return err
	})
	if err == nil {
		c.auditor.isExpiring.Store(true)
		c.auditor.requestFullAudit()
	}
	return err
}
