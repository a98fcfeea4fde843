package stream

import (
	"context"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

// No command records a start from a copy of the data directories, which reuses the original's versions. But each
// such start is a kv.Restart that the original lacks. This file refuses the positions that the original issued since.

// listRestartsBefore returns those of restarts that precede position.
func listRestartsBefore(restarts []kv.Restart, position Position) []kv.Restart {
	return restarts[:sort.Search(len(restarts), func(index int) bool { return restarts[index].LastVersion >= position.GetVersion() })]
}

// getLastRestartMicros returns the time of the last of restarts before position, or 0.
func getLastRestartMicros(restarts []kv.Restart, position Position) int64 {
	if earlier := listRestartsBefore(restarts, position); len(earlier) > 0 {
		return earlier[len(earlier)-1].TimeMicros
	}
	return 0
}

// newCursor returns a cursor that depends only on its position, so a transaction always has the same one.
func (s *streamSet) newCursor(position Position, isPartial bool) FeedCursor {
	return FeedCursor{Position: position, IsPartial: isPartial, scope: s.scope, restartMicros: getLastRestartMicros(s.restarts, position)}
}

// checkRestart returns an error unless this cluster has the restart that precedes cursor.
func (s *streamSet) checkRestart(cursor FeedCursor) error {
	earlier := listRestartsBefore(s.restarts, cursor.Position)
	isUnknown := len(earlier) == 0 && len(s.restarts) == kv.MaxRestartCount
	switch {
	case isUnknown || cursor == s.newCursor(cursor.Position, cursor.IsPartial):
		return nil
	case len(earlier) == 0:
		return newOtherHistoryError(cursor.getLastWholePosition())
	}
	// The copy started after the cursor's restart. Otherwise both ran at once, and only the first restart is sure to omit nothing.
	index := slices.IndexFunc(earlier, func(restart kv.Restart) bool { return restart.TimeMicros > cursor.restartMicros })
	return newOtherHistoryError(GetLastPosition(earlier[max(index, 0)].LastVersion))
}

// restartTimeSeparator precedes the time of the last restart before an iterator's IssuedAt. Iterators of earlier releases lack both.
const restartTimeSeparator = "/@"

// formatRestartTime returns the time of the last of restarts before issuedAt, or "0".
func formatRestartTime(restarts []kv.Restart, issuedAt time.Duration) string {
	return strconv.FormatInt(getLastRestartMicros(restarts, GetLastPosition(kv.Version(issuedAt/time.Microsecond))), 16)
}

func appendRestartTime(scope string, restarts []kv.Restart, issuedAt time.Duration) string {
	return scope + restartTimeSeparator + formatRestartTime(restarts, issuedAt)
}

// checkRestartTime returns ErrExpiredIterator unless this cluster has the restart that precedes an iterator's issuedAt.
func checkRestartTime(restarts []kv.Restart, issuedAt time.Duration, restartTime string) error {
	ownTime := formatRestartTime(restarts, issuedAt)
	isUnknown := restartTime == "" || (ownTime == "0" && len(restarts) == kv.MaxRestartCount)
	if isUnknown || restartTime == ownTime {
		return nil
	}
	return ErrExpiredIterator
}

// hasSameRestarts reports whether a and b are so near that no restart can separate them.
func hasSameRestarts(a, b kv.ReadVersion) bool {
	return max(a.WallTime.Sub(b.WallTime).Abs(), (a.StoreTime-b.StoreTime).Abs()) < kv.MinRestartPause
}

// restartList is the store's restarts up to loadedAt. It is immutable.
type restartList struct {
	restarts []kv.Restart
	loadedAt kv.ReadVersion
}

// listRestarts returns the restarts up to at. It calls the store about once per kv.MinRestartPause.
func (r *Reader) listRestarts(ctx context.Context, at kv.ReadVersion) ([]kv.Restart, error) {
	if cached := r.restarts.Load(); cached != nil && hasSameRestarts(cached.loadedAt, at) {
		return cached.restarts, nil
	}
	restarts, err := r.store.ListRestarts(ctx, at.Version)
	if err == nil {
		r.restarts.Store(&restartList{restarts, at})
	}
	return restarts, err
}

// checkMissingRecord takes a position in the shard at which its log has no row. It returns an error
// if that may be the sequence number of a record that the original wrote after this cluster was copied.
func (l *shardLog) checkMissingRecord(ctx context.Context, position Position) error {
	if position == l.first || position == l.end || position == position.getCommitEnd() { // Exports and cursors have the last.
		return nil
	}
	store, version := l.transaction.Store, l.transaction.At.Version
	restarts, err := store.ListRestarts(ctx, version)
	restarts = listRestartsBefore(restarts[len(listRestartsBefore(restarts, l.first)):], position)
	if err != nil || len(restarts) == 0 {
		return err
	}
	// The checkpoints that an operator's command has undone precede the new history, so they skip nothing.
	incarnations, err := store.ListIncarnations(ctx, version)
	if err != nil || kv.GetIncarnationNumber(incarnations) > position.GetVersion() {
		return err
	}
	return apierror.Errorf(apierror.CodeValidation, "Invalid SequenceNumber: the shard has no such record. If the cluster was started "+
		"from a copy of its data directories, continue after sequence number %s", GetLastPosition(restarts[0].LastVersion))
}
