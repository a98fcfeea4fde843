package stream

import (
	"context"
	"slices"
	"sort"
	"strconv"
	"strings"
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

// newCursor returns a cursor that depends only on its position, so a transaction always has the same one.
func (s *streamSet) newCursor(position Position, isPartial bool) FeedCursor {
	cursor := FeedCursor{Position: position, IsPartial: isPartial, scope: s.scope}
	if earlier := listRestartsBefore(s.restarts, position); len(earlier) > 0 {
		cursor.restartMicros = earlier[len(earlier)-1].TimeMicros
	}
	return cursor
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

// issueTimeSeparator precedes the wall time of an iterator's IssuedAt. Iterators of earlier releases lack both.
const issueTimeSeparator = "/@"

func appendIssueTime(scope string, at kv.ReadVersion) string {
	return scope + issueTimeSeparator + strconv.FormatInt(at.WallTime.UnixMicro(), 16)
}

// cutIssueTime is the inverse of appendIssueTime. issueMicros is 0 if text has no time.
func cutIssueTime(text string) (scope string, issueMicros int64) {
	scope, digits, _ := strings.Cut(text, issueTimeSeparator)
	if parsed, err := strconv.ParseInt(digits, 16, 64); err == nil {
		issueMicros = parsed
	}
	return scope, issueMicros
}

// checkIssueTime returns ErrExpiredIterator if the store has restarted after issueMicros from a version before issuedAt.
func checkIssueTime(ctx context.Context, transaction *kv.Transaction, issuedAt time.Duration, issueMicros int64) error {
	at := transaction.At
	pause := at.WallTime.Sub(time.UnixMicro(issueMicros)) - (at.StoreTime - issuedAt)
	if issueMicros == 0 || pause < kv.MinRestartPause/2 {
		return nil
	}
	restarts, err := transaction.Store.ListRestarts(ctx, at.Version)
	if slices.ContainsFunc(restarts, func(restart kv.Restart) bool {
		return restart.TimeMicros > issueMicros && time.Duration(restart.LastVersion)*time.Microsecond < issuedAt
	}) {
		return ErrExpiredIterator
	}
	return err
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
