package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

const (
	statusPollInterval = 100 * time.Millisecond
	// An operation waits up to maxLogWait for the log that follows its second.
	maxLogWait     = 5 * time.Second
	marksPerCommit = 1000
	// A transaction commits at most lifetimeVersions after its read version. Versions of the built-in store are microseconds.
	lifetimeVersions = kv.Version(kv.TransactionLifetime / time.Microsecond)
)

var errTimeNotSaved = errors.New("the cluster was upgraded or restored before the continuous backup had saved the time of the call")

// recordKeptWrites finds the writes that view, the state of the operation's Point, has. A token's record
// commits with its write, so it marks the records in view that findCompleteBefore does not cover.
func (j *job) recordKeptWrites(ctx context.Context, view *archive.View) (kept catalog.KeptWrites, err error) {
	fence, err := j.config.Store.GetReadVersion(ctx)
	if err != nil {
		return kept, err
	}
	kept.CompleteBefore, err = j.findCompleteBefore(ctx, view, j.operation.Point.Chain.ID, fence.Version)
	if err != nil {
		return kept, err
	}
	var marks []kv.Mutation
	err = view.ScanSince(ctx, keys.TokenRange(), kept.CompleteBefore, func(key, value []byte) error {
		if origin := token.GuessOrigin(value); slices.Contains(origin.TableIDs, j.operation.Source.ID) && origin.ReadVersion >= kept.CompleteBefore {
			marks = append(marks, kv.Set(keys.TokenMark(key, j.operation.ID), []byte{}).WithoutConflict())
		}
		return nil
	})
	if errors.Is(err, archive.ErrDamaged) { // Damaged tokens must not prevent a restore of undamaged items.
		return kept, nil
	} else if err != nil {
		return kept, err
	}
	for batch := range slices.Chunk(marks, marksPerCommit) {
		err := jobs.RunIdempotentTransaction(ctx, j.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
			transaction.Write(batch...)
			return nil
		})
		if err != nil {
			return kept, err
		}
	}
	kept.MarkID = j.operation.ID
	return kept, nil
}

// findCompleteBefore returns a catalog.KeptWrites.CompleteBefore for view, a state of the chain with chainID.
// fence is any version after the commit of Operation.Start. The result depends on no clock.
//
// A write may read before that state and commit after it. So the result is at most the lowest read version
// of the tokens in the log that follows. Without that log, it precedes the state by a transaction's lifetime.
func (j *job) findCompleteBefore(ctx context.Context, view *archive.View, chainID string, fence kv.Version) (kv.Version, error) {
	minResult := max(view.GetVersion(), lifetimeVersions) - lifetimeVersions
	result := min(view.GetMaxVersion(), j.operation.StartVersion)
	// Every write that read before result has committed by end, or never will.
	end := min(result+lifetimeVersions, fence)
	err := jobs.RunTransaction(ctx, j.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		setting, err := ReadSetting(ctx, transaction, j.operation.Source)
		if setting != nil && setting.DeletedVersion != 0 {
			end = min(end, setting.DeletedVersion+lifetimeVersions)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	chain := j.waitForLog(ctx, chainID, end)
	if chain == nil {
		return minResult, ctx.Err()
	}
	changes, err := view.OpenLaterChanges(ctx, min(end, chain.Version))
	if err == nil {
		err = changes.Scan(ctx, keys.TokenRange(), func(_, value []byte) error {
			// A record below minResult is a replay's copy of an earlier one.
			if origin := token.GuessOrigin(value); slices.Contains(origin.TableIDs, j.operation.Source.ID) && origin.ReadVersion >= minResult {
				result = min(result, origin.ReadVersion)
			}
			return nil
		})
	}
	if errors.Is(err, archive.ErrDamaged) {
		return minResult, nil
	}
	return result, err
}

// waitForLog returns the chain with chainID once its log has every commit up to version, or nil after maxLogWait.
func (j *job) waitForLog(ctx context.Context, chainID string, version kv.Version) *archive.Chain {
	ctx, cancel := context.WithTimeout(ctx, maxLogWait)
	defer cancel()
	for {
		status, err := capture.GetStatus(ctx, j.config.Store)
		if err != nil {
			return nil
		}
		index := slices.IndexFunc(status.Chains, func(chain archive.Chain) bool { return chain.ID == chainID })
		if index < 0 {
			return nil
		}
		savedVersion, isFinal := status.GetSavedVersion(status.Chains[index])
		if savedVersion >= version {
			return &status.Chains[index]
		}
		if isFinal || !wait.Sleep(ctx, statusPollInterval) {
			return nil
		}
	}
}
