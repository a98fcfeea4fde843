package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// commitSeconds after the second of its read version, a transaction has committed, or never will.
const commitSeconds = archive.Second(kv.TransactionLifetime/time.Second) + 2

// RecordDeletion keeps a table restorable after transaction has deleted it, if its setting allows that.
func RecordDeletion(ctx context.Context, transaction *kv.Transaction, table *catalog.Table) error {
	if table.IsCreating {
		return nil // A cancelled restore or import has served no call, so it supersedes no table.
	}
	settings, err := ListSettings(ctx, transaction, table.Name)
	for _, setting := range settings {
		if setting.TableID == table.ID {
			err = errors.Join(err, setting.markDeleted(ctx, transaction, table))
		} else if !setting.IsSuperseded {
			setting.IsSuperseded = true
			err = errors.Join(err, setting.Write(transaction))
		}
	}
	return err
}

func (s *Setting) markDeleted(ctx context.Context, transaction *kv.Transaction, table *catalog.Table) error {
	status, err := capture.ReadStatus(ctx, transaction)
	if err != nil {
		return err
	}
	s.DeletedTags, err = ReadReservedTags(ctx, transaction, table.ID)
	if err != nil {
		return err
	}
	s.DeletedAt, s.Deleted = archive.GetSecond(status.GetLogTime()), trimDescriptor(table)
	s.DeletedVersion, s.MaxCommitVersion = transaction.At.Version, transaction.At.Version+lifetimeVersions
	if status.Chain != nil {
		s.ChainID = status.Chain.ID
	}
	return s.Write(transaction)
}

// CancelDeletion removes the record of a deletion from s, if table is its table. That happens after
// an operator has accepted an outdated replica of the descriptor's range. table may be nil.
func (s *Setting) CancelDeletion(table *catalog.Table) (isChanged bool) {
	if s.DeletedAt == 0 || table == nil || table.ID != s.TableID {
		return false
	}
	*s = Setting{TableName: s.TableName, TableID: s.TableID, EnabledAt: s.EnabledAt, PeriodDays: s.PeriodDays, EnabledVersion: s.EnabledVersion}
	return true
}

// CancelDeletions applies CancelDeletion to the stored settings.
func CancelDeletions(ctx context.Context, transaction *kv.Transaction) error {
	settings, err := ListSettings(ctx, transaction, "")
	settings = slices.DeleteFunc(settings, func(s *Setting) bool { return s.DeletedAt == 0 })
	if len(settings) == 0 {
		return err
	}
	tables, err := catalog.List(ctx, transaction, "", 0)
	for _, setting := range settings {
		if slices.ContainsFunc(tables, setting.CancelDeletion) {
			err = errors.Join(err, setting.Write(transaction))
		}
	}
	return err
}

// getSavedTime returns SavedAt, or an estimate for a deletion by release 0.2.0.
func (s *Setting) getSavedTime() archive.Second {
	if s.MaxCommitVersion == 0 {
		return s.DeletedAt + commitSeconds
	}
	return s.SavedAt
}

// trackDeletion sets SavedAt once the running chain has the deletion. isPending means that the chain must continue for that.
func (s *Setting) trackDeletion(transaction *kv.Transaction, status *capture.Status) (isPending bool, err error) {
	if s.SavedAt != 0 || status.Chain == nil || status.Chain.ID != s.ChainID {
		return false, nil
	}
	s.MaxCommitVersion = min(s.MaxCommitVersion, transaction.At.Version)
	if status.Cursor >= s.MaxCommitVersion {
		s.SavedAt = status.Chain.LatestTime
	}
	return s.SavedAt == 0, s.Write(transaction)
}

// FindLastPoint returns the newest restorable state of a deleted table, or nil. isComplete means that it
// has all of the table's writes up to version. It need not be the state of any whole second: operations
// ignore range clears, so they read past the deletion, from a snapshot that precedes it.
func (s *Setting) FindLastPoint(status *capture.Status, version kv.Version) (point *archive.Point, isComplete bool) {
	for _, window := range slices.Backward(status.ListSavedWindows()) {
		if _, isEmpty := s.limitWindow(window, status.Now); isEmpty || (s.MaxCommitVersion != 0 && window.Chain.ID != s.ChainID) {
			continue
		}
		point = &archive.Point{Chain: window.Chain, Time: window.LatestTime, MaxSnapshotTime: s.DeletedAt, MaxSnapshotVersion: s.DeletedVersion}
		if savedTime := s.getSavedTime(); savedTime != 0 && savedTime <= window.LatestTime {
			point.Time = savedTime
			return point, true
		}
		return point, status.HasSaved(window, min(version, cmp.Or(s.MaxCommitVersion, version)))
	}
	return nil, false
}
