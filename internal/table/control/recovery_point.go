package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// recoveryFinder selects the state of a point-in-time restore or an export.
type recoveryFinder struct {
	tableName string
	// requested is nil for the latest time of the table that has the name, or else of the last one that had it.
	requested   *schema.EpochSeconds
	invalidTime apierror.Code
	// callVersion is that of the first read. It follows every write that was acknowledged before the call.
	callVersion kv.Version
}

// findSource is a sourceFinder. The table has its present or last settings.
func (f *recoveryFinder) findSource(ctx context.Context, transaction *kv.Transaction, attempt *firstAttempt) (restoreSource, error) {
	settings, err := backup.ListSettings(ctx, transaction, f.tableName)
	if err != nil {
		return restoreSource{}, err
	}
	f.callVersion = cmp.Or(f.callVersion, transaction.At.Version)
	status, err := capture.ReadStatus(ctx, transaction)
	if err != nil {
		return restoreSource{}, err
	}
	live, err := catalog.Read(ctx, transaction, f.tableName)
	for _, setting := range settings {
		setting.CancelDeletion(live, status) // The periodic task may not have stored this yet.
	}
	sortSettings(settings, live)
	switch {
	case live == nil && !errors.Is(err, catalog.ErrTableNotFound):
		return restoreSource{}, err
	case live == nil && len(settings) == 0:
		_, err = readBackupSource(ctx, transaction, f.tableName)
		return restoreSource{}, err
	case len(settings) == 0, f.requested == nil && live != nil && settings[len(settings)-1].TableID != live.ID:
		return restoreSource{}, apierror.Errorf(codeRecoveryUnavailable, "Point in time recovery is not enabled for table '%s'", f.tableName)
	case f.requested == nil && settings[len(settings)-1].IsSuperseded:
		return restoreSource{}, apierror.Errorf(codeRecoveryUnavailable,
			"Point in time recovery is not available for the last table named '%s'. A time selects an earlier table with that name", f.tableName)
	}
	var setting *backup.Setting
	var point *archive.Point
	switch last := settings[len(settings)-1]; {
	case f.requested != nil:
		setting, point, err = f.findRequestedPoint(settings, status)
	case last.DeletedAt == 0:
		setting = last
		point, err = f.findLivePoint(ctx, transaction, attempt, setting, status)
	case last.Deleted == nil:
		setting, err = last, nil
	default:
		setting = last
		point, err = f.findDeletedPoint(setting, status)
	}
	if err != nil {
		return restoreSource{}, err
	}
	// A setting outlives its table without its descriptor if the catalog's range was discarded or outdated.
	table := cmp.Or(setting.Deleted, live)
	if table == nil || table.ID != setting.TableID {
		return restoreSource{}, apierror.Errorf(codeRecoveryUnavailable,
			"The store has lost the definition of the table that was named '%s'. Use `lamina backup restore-table` with a --time before the loss", f.tableName)
	}
	return restoreSource{table: table, tags: setting.DeletedTags, point: point, time: point.Time.Time(), isTimeRequested: f.requested != nil}, nil
}

// sortSettings moves the setting of live, or else of the table that was deleted last, to the end. live may be nil.
// That changes the order of the table ids only if an accepted outdated replica has restored an earlier descriptor.
func sortSettings(settings []*backup.Setting, live *catalog.Table) {
	getRank := func(setting *backup.Setting) int {
		switch {
		case live != nil && setting.TableID == live.ID:
			return 2
		case !setting.IsSuperseded:
			return 1
		default:
			return 0
		}
	}
	slices.SortStableFunc(settings, func(a, b *backup.Setting) int { return getRank(a) - getRank(b) })
}

// findLivePoint never substitutes a state that lacks a commit from before the call's first attempt.
func (f *recoveryFinder) findLivePoint(ctx context.Context, transaction *kv.Transaction, attempt *firstAttempt, setting *backup.Setting, status *capture.Status) (*archive.Point, error) {
	version, err := attempt.readVersion(ctx, transaction, setting.TableID, f.callVersion)
	if err != nil {
		return nil, err
	}
	if point := status.FindLatestPoint(setting.ListSavedWindows(status), version); point != nil {
		return point, nil
	}
	return nil, errBackupBehind
}

// findDeletedPoint never substitutes a state that lacks a commit up to callVersion.
func (f *recoveryFinder) findDeletedPoint(setting *backup.Setting, status *capture.Status) (*archive.Point, error) {
	switch point, isComplete := setting.FindLastPoint(status, f.callVersion); {
	case isComplete:
		return point, nil
	case point != nil && status.IsLatest(*point):
		return nil, errBackupBehind
	default:
		return nil, f.explainMissingTime("the moment of its deletion", setting.ListWindows(status))
	}
}

func (f *recoveryFinder) findRequestedPoint(settings []*backup.Setting, status *capture.Status) (*backup.Setting, *archive.Point, error) {
	second := archive.GetSecond(f.requested.GetTime())
	if status.IsPending(second) {
		return nil, nil, errBackupBehind
	}
	var windows []archive.Window
	for _, setting := range slices.Backward(settings) {
		for _, window := range slices.Backward(setting.ListWindows(status)) {
			if window.EarliestTime <= second && second <= window.LatestTime {
				return setting, &archive.Point{Chain: window.Chain, Time: second, MaxSnapshotVersion: setting.DeletedVersion}, nil
			}
			windows = append(windows, window)
		}
	}
	return nil, nil, f.explainMissingTime(second.String(), windows)
}

func (f *recoveryFinder) explainMissingTime(description string, windows []archive.Window) error {
	if len(windows) == 0 {
		return apierror.Errorf(codeRecoveryUnavailable, "Table '%s' has no restorable time: the backup has no complete snapshot of it yet, or the cluster time was wrong at its saved times. See `lamina status`", f.tableName)
	}
	var intervals []string
	for _, window := range windows {
		intervals = append(intervals, window.String())
	}
	return apierror.Errorf(f.invalidTime, "Table '%s' is not restorable to %s. Its restorable times are %.1000s", f.tableName, description, strings.Join(intervals, ", and "))
}
