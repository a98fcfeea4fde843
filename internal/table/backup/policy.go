// Package backup restores, exports and keeps tables from the continuous backup of the store.
//
// Package capture backs up the whole store at once, so all tables read at one time are
// consistent with each other. A table's recovery setting only decides whether callers
// may use that backup for the table, and for how long it is kept.
//
// An on-demand backup, a restore and an export are each an Operation, which runs in
// phases of jobs on the API nodes:
//
//  1. prepare finds the files, and divides the table into segments by its size;
//  2. chunks copies the table's chunks into sorted files, where items can look them up;
//  3. items writes each segment's items to the operation's destination;
//  4. finish publishes the result, or removes it after a failure.
package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Setting enables point-in-time recovery for one table, and outlives the table by its period.
type Setting struct {
	TableName  string
	TableID    uint32
	EnabledAt  archive.Second
	PeriodDays int
	// EnabledVersion is the read version of the call that enabled recovery. Release 0.2.0 left it 0.
	EnabledVersion kv.Version `json:",omitempty"`
	// DeletedAt precedes the commit of the table's deletion. It is 0 while the table exists.
	DeletedAt archive.Second `json:",omitempty"`
	// DeletedVersion is the read version of the deletion. Release 0.2.0 left it 0.
	DeletedVersion kv.Version `json:",omitempty"`
	// MaxCommitVersion is at least the commit version of the deletion, and ChainID is the chain that was running at it.
	MaxCommitVersion kv.Version `json:",omitempty"`
	ChainID          string     `json:",omitempty"`
	// SavedAt is a time of that chain whose state follows MaxCommitVersion. It is 0 until there is one.
	SavedAt archive.Second `json:",omitempty"`
	// Deleted is the table's last descriptor, and DeletedTags its last reserved tags. RecordLosses leaves both nil.
	Deleted     *catalog.Table `json:",omitempty"`
	DeletedTags ReservedTags   `json:",omitzero"`
	// IsSuperseded means that a later table with TableName has been deleted too.
	IsSuperseded bool `json:",omitempty"`
	// Absences has the seconds from each deletion until its CancelDeletion. The table may not have existed in them.
	Absences []archive.Interval `json:",omitempty"`
}

func (s *Setting) getPeriod() time.Duration { return time.Duration(s.PeriodDays) * 24 * time.Hour }

func (s *Setting) buildKey() []byte { return keys.RecoverySetting(s.TableName, s.TableID) }

// Write stores s.
func (s *Setting) Write(transaction *kv.Transaction) error {
	return metadata.WriteValue(transaction, s.buildKey(), s)
}

// Delete removes s.
func (s *Setting) Delete(transaction *kv.Transaction) { transaction.Write(kv.Clear(s.buildKey())) }

// ReadSetting returns the setting of table, or nil.
func ReadSetting(ctx context.Context, transaction *kv.Transaction, table *catalog.Table) (*Setting, error) {
	return metadata.ReadValue[Setting](ctx, transaction, keys.RecoverySetting(table.Name, table.ID))
}

// ListSettings returns the settings of the tables that had tableName, oldest first, or of all tables if it is empty.
func ListSettings(ctx context.Context, transaction *kv.Transaction, tableName string) ([]*Setting, error) {
	return metadata.ReadValues[Setting](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(keys.RecoverySettingPrefix(tableName))})
}

// limitWindow returns the part of the backup's window that the table may use, which may be empty.
func (s *Setting) limitWindow(window archive.Window, now time.Time) (limited archive.Window, isEmpty bool) {
	// A later chain follows the call even if EnabledAt is from a clock that was ahead.
	if s.EnabledVersion == 0 || !window.Chain.StartsAfter(s.EnabledVersion) {
		window.EarliestTime = max(window.EarliestTime, s.EnabledAt)
	}
	window.EarliestTime = max(window.EarliestTime, archive.GetSecond(now.Add(-s.getPeriod())))
	if s.DeletedAt != 0 {
		window.LatestTime = min(window.LatestTime, s.DeletedAt)
	}
	// A chain that follows the deletion has earlier times if DeletedAt is from a clock that was ahead.
	return window, window.EarliestTime > window.LatestTime || (s.DeletedVersion != 0 && window.Chain.StartsAfter(s.DeletedVersion+1))
}

// ListWindows returns the times to which the table can be restored, oldest first.
func (s *Setting) ListWindows(status *capture.Status) []archive.Window {
	return status.ExcludeAmbiguousTimes(archive.ExcludeIntervals(s.ListSavedWindows(status), s.Absences))
}

// ListSavedWindows returns the table's part of capture.Status.ListSavedWindows.
func (s *Setting) ListSavedWindows(status *capture.Status) (windows []archive.Window) {
	for _, window := range status.ListSavedWindows() {
		// A chain that ended before the call may have later times, from a clock that was ahead.
		savedVersion, _ := status.GetSavedVersion(window.Chain)
		if limited, isEmpty := s.limitWindow(window, status.Now); !isEmpty && savedVersion >= s.EnabledVersion {
			windows = append(windows, limited)
		}
	}
	return windows
}

// pin marks an unfinished operation, or the calls that wait for the continuous backup.
type pin struct {
	// Time must stay restorable, unless it is 0.
	Time archive.Second `json:",omitempty"`
	// AwaitedTableID is the table of an on-demand backup that needs the continuous backup to run.
	AwaitedTableID uint32 `json:",omitempty"`
	// BackupID is the on-demand backup that a restore reads.
	BackupID string `json:",omitempty"`
	// Version is the one that a waiting call needs to be saved. It is 0 for an operation.
	Version kv.Version `json:",omitempty"`
	// RefusedCalls, oldest first, are those on the table with RefusedTableID. Their pin keeps nothing.
	RefusedTableID uint32        `json:",omitempty"`
	RefusedCalls   []RefusedCall `json:",omitempty"`
}

// The pin of a waiting call lapses after captureRequestVersions, so a first snapshot continues between the call's attempts.
const captureRequestVersions = kv.Version(10 * time.Minute / time.Microsecond)

func buildCaptureRequestKey(tableID uint32) []byte {
	return keys.BackupPin(fmt.Sprint("table-", tableID))
}

// RequestCapture has the continuous backup run for an on-demand backup of the table, until ClearCaptureRequest.
func RequestCapture(transaction *kv.Transaction, tableID uint32) error {
	request := pin{AwaitedTableID: tableID, Version: transaction.At.Version}
	return metadata.WriteValue(transaction, buildCaptureRequestKey(tableID), request)
}

// ClearCaptureRequest reverses RequestCapture, unless a call after version has repeated it.
func ClearCaptureRequest(ctx context.Context, transaction *kv.Transaction, tableID uint32, version kv.Version) error {
	request, err := metadata.ReadValue[pin](ctx, transaction, buildCaptureRequestKey(tableID))
	if request != nil && request.Version <= version {
		transaction.Write(kv.Clear(buildCaptureRequestKey(tableID)))
	}
	return err
}

func listPins(ctx context.Context, transaction *kv.Transaction) ([]*pin, error) {
	return metadata.ReadValues[pin](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(keys.BackupPin(""))})
}

// IsBeingRestored reports whether a restore reads the on-demand backup.
func IsBeingRestored(ctx context.Context, transaction *kv.Transaction, backupID string) (bool, error) {
	pins, err := listPins(ctx, transaction)
	return slices.ContainsFunc(pins, func(p *pin) bool { return p.BackupID == backupID }), err
}

// trimDescriptor returns a copy of table without its large parts, which no operation needs.
func trimDescriptor(table *catalog.Table) *catalog.Table {
	trimmed := *table
	trimmed.Indexes = nil
	if table.Stream != nil {
		trimmed.Stream = &catalog.Stream{ID: table.Stream.ID, View: table.Stream.View}
	}
	for _, index := range table.Indexes {
		copied := *index
		copied.BucketCounts = nil
		trimmed.Indexes = append(trimmed.Indexes, &copied)
	}
	return &trimmed
}

// updatePolicy returns what the settings and the unfinished operations need
// from the continuous backup. It deletes the settings whose deleted tables have expired.
func updatePolicy(ctx context.Context, transaction *kv.Transaction) (capture.Policy, error) {
	var policy capture.Policy
	settings, settingError := ListSettings(ctx, transaction, "")
	pins, pinError := listPins(ctx, transaction)
	status, statusError := capture.ReadStatus(ctx, transaction)
	if err := errors.Join(settingError, pinError, statusError); err != nil {
		return policy, err
	}
	for _, setting := range settings {
		policy.Retention = max(policy.Retention, setting.getPeriod())
		switch {
		case setting.DeletedAt == 0:
			policy.IsRequired = true
		case transaction.At.WallTime.Sub(setting.DeletedAt.Time()) > setting.getPeriod() &&
			transaction.At.Version-setting.DeletedVersion > kv.Version(setting.getPeriod().Microseconds()): // A clock that is ahead does not advance the versions.
			setting.Delete(transaction)
		default:
			isPending, err := setting.trackDeletion(transaction, status)
			if err != nil {
				return policy, err
			}
			policy.IsRequired, policy.RequiredUntil = policy.IsRequired || isPending, max(policy.RequiredUntil, setting.getSavedTime())
		}
	}
	for _, p := range pins {
		if p.Version != 0 && transaction.At.Version >= p.Version+captureRequestVersions {
			key := buildCaptureRequestKey(p.AwaitedTableID)
			if p.RefusedTableID != 0 {
				key = buildRefusedCallsKey(p.RefusedTableID)
			}
			transaction.Write(kv.Clear(key))
			continue
		}
		policy.IsRequired = policy.IsRequired || p.AwaitedTableID != 0
		if p.Time != 0 && (policy.PinnedTime == 0 || p.Time < policy.PinnedTime) {
			policy.PinnedTime = p.Time
		}
	}
	return policy, nil
}
