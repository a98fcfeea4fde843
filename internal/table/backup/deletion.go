package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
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
	s.CancelDeletion(table, status) // The periodic task may not have stored this yet.
	s.DeletedTags, err = ReadReservedTags(ctx, transaction, table.ID)
	if err != nil {
		return err
	}
	s.DeletedAt, s.Deleted = archive.GetSecond(status.Now), trimDescriptor(table)
	s.DeletedVersion, s.MaxCommitVersion = transaction.At.Version, transaction.At.Version+lifetimeVersions
	if status.Chain != nil {
		s.ChainID = status.Chain.ID
	}
	return s.Write(transaction)
}

// CancelDeletion replaces the record of a deletion in s with an element of Absences, if table is its table.
// That happens after an operator has accepted an outdated replica of the descriptor's range. table may be nil.
func (s *Setting) CancelDeletion(table *catalog.Table, status *capture.Status) (isChanged bool) {
	if s.DeletedAt == 0 || table == nil || table.ID != s.TableID {
		return false
	}
	if now := archive.GetSecond(status.Now); now > s.DeletedAt {
		s.Absences = append(s.Absences, archive.Interval{EarliestTime: s.DeletedAt + 1, LatestTime: now})
	}
	*s = Setting{TableName: s.TableName, TableID: s.TableID, EnabledAt: s.EnabledAt, PeriodDays: s.PeriodDays, EnabledVersion: s.EnabledVersion, Absences: s.Absences}
	return true
}

// CancelDeletions applies CancelDeletion to the stored settings.
func CancelDeletions(ctx context.Context, transaction *kv.Transaction) error {
	return updateSettings(ctx, transaction, func(s *Setting) bool { return s.DeletedAt != 0 }, (*Setting).CancelDeletion)
}

// RecordLosses records a deletion, without a descriptor, in each setting whose table is missing. That happens
// after an operator has discarded a range or accepted an outdated replica. The setting then expires after its period.
func RecordLosses(ctx context.Context, transaction *kv.Transaction) error {
	return updateSettings(ctx, transaction, func(s *Setting) bool { return s.DeletedAt == 0 }, func(s *Setting, table *catalog.Table, status *capture.Status) bool {
		if table != nil && table.ID == s.TableID {
			return false
		}
		s.DeletedAt, s.DeletedVersion = archive.GetSecond(status.Now), transaction.At.Version
		return true
	})
}

// updateSettings stores each selected setting that update changes. update gets the table that has the setting's name, or nil.
func updateSettings(ctx context.Context, transaction *kv.Transaction, isSelected func(*Setting) bool, update func(*Setting, *catalog.Table, *capture.Status) bool) error {
	settings, err := ListSettings(ctx, transaction, "")
	settings = slices.DeleteFunc(settings, func(s *Setting) bool { return !isSelected(s) })
	if len(settings) == 0 {
		return err
	}
	descriptorKeys := make([][]byte, len(settings))
	for i, setting := range settings {
		descriptorKeys[i] = keys.TableDescriptor(setting.TableName)
	}
	descriptors, descriptorError := transaction.Get(ctx, descriptorKeys...)
	status, statusError := capture.ReadStatus(ctx, transaction)
	if err := errors.Join(descriptorError, statusError); err != nil {
		return err
	}
	for i, setting := range settings {
		var table *catalog.Table
		if descriptors[i] != nil {
			table, err = metadata.DecodeValue[catalog.Table](descriptors[i])
		}
		if err == nil && update(setting, table, status) {
			err = setting.Write(transaction)
		}
		if err != nil {
			return keys.LocateError(err, descriptorKeys[i])
		}
	}
	return nil
}

// getSavedTime returns SavedAt, or an estimate for a deletion by release 0.2.0 or RecordLosses.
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
