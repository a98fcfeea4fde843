package stream

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

// FeedStart is where a page of a feed starts.
type FeedStart struct {
	// Cursor, unless it is nil, replaces the IteratorStart.
	Cursor *FeedCursor
	// Its Type is TrimHorizon, Latest, AtTimestamp or AfterSequenceNumber.
	IteratorStart
	// AlignTime returns the start in one stream that misses nothing which an export at start.Timestamp lacks.
	AlignTime func(context.Context, *kv.Transaction, *Descriptor, IteratorStart) (IteratorStart, error)
}

// resolveStart returns the feed's logs, and the cursor after which the page starts.
func (r *Reader) resolveStart(
	ctx context.Context, transaction *kv.Transaction, tableNames []string, start FeedStart,
) (logs mergedLogs, cursor FeedCursor, err error) {
	logs.transaction = transaction
	if start.Cursor != nil {
		logs.streamSet, err = r.streamSets.findSet(ctx, transaction, tableNames, *start.Cursor)
		if err == nil {
			err = logs.checkRestart(*start.Cursor)
		}
		return logs, *start.Cursor, err
	}
	if start.Type == AtTimestamp && start.Timestamp.After(GetChangeTime(transaction.At).Add(time.Millisecond)) {
		return logs, cursor, apierror.Errorf(apierror.CodeValidation, "The time in From is in the future")
	}
	isListed := map[string]bool{}
	logs.streamSet, err = loadStreamSet(ctx, transaction, tableNames,
		func(stream feedStream) bool {
			isListed[stream.TableName] = true
			return start.isCoveredBy(stream)
		},
		func(tableName string) error {
			if !isListed[tableName] {
				return apierror.Errorf(apierror.CodeResourceNotFound, "Table %s does not exist or has no stream",
					tableName)
			}
			return newUncoveredError(tableName)
		})
	if err != nil {
		return logs, cursor, err
	}
	cursor = FeedCursor{Position: start.Position}
	switch start.Type {
	case TrimHorizon:
		cursor.Position, err = logs.findOldestPosition(ctx)
	case Latest:
		cursor.Position = GetLastPosition(transaction.At.Version)
	case AtTimestamp:
		cursor.Position, err = logs.findTimePosition(ctx, start)
	}
	return logs, logs.newCursor(cursor.Position, false), err
}

func newUncoveredError(tableName string) error {
	return apierror.Errorf(apierror.CodeTrimmedData,
		"No stream of table %s reaches back to From: it was enabled later, or its records have been trimmed",
		tableName)
}

// isCoveredBy reports whether stream had been enabled at the start.
func (s FeedStart) isCoveredBy(stream feedStream) bool {
	switch s.Type {
	case AtTimestamp:
		return !stream.CreatedAt.After(s.Timestamp)
	case AfterSequenceNumber:
		return !s.Position.isBefore(stream.first.getCommitStart())
	}
	return true
}

// findOldestPosition returns the lowest position after which the streams have every change of their tables,
// and which the next trim does not pass.
func (m mergedLogs) findOldestPosition(ctx context.Context) (Position, error) {
	oldest := m.streams[0].first
	for _, stream := range m.streams {
		oldest = getEarlier(oldest, stream.first)
	}
	for _, stream := range m.streams {
		if !stream.IsFromTableCreation || stream.PreviousLabel != "" {
			oldest = getLater(oldest, stream.first)
		}
	}
	checkpoint, err := FindNewestCheckpoint(ctx, m.transaction)
	if err != nil {
		return oldest, err
	}
	oldest = getLater(oldest, GetLastPosition(checkpoint.ExpiredVersion))
	trimPoint, _, err := m.findTrimPoint(ctx, m.logs, Position{})
	return getLater(oldest, trimPoint).getCommitEnd(), err
}

// findTimePosition returns a position before every commit whose records have a time from start.Timestamp on.
func (m mergedLogs) findTimePosition(ctx context.Context, start FeedStart) (Position, error) {
	at := m.transaction.At
	seek := timeSeek{log: m, end: getPositionAfter(at.Version), timestamp: start.Timestamp}
	included, exportBoundary := seek.end, at.Version+1
	for _, stream := range m.streams {
		aligned, err := start.AlignTime(ctx, m.transaction, stream.Descriptor, start.IteratorStart)
		if err != nil {
			return Position{}, err
		}
		if aligned.IsExportBoundary {
			exportBoundary = aligned.IncludedVersion
			// A stream that was enabled later in the second covers the time, but continues no export.
			mayContinueExport := start.Timestamp.Nanosecond() == 0 || start.Timestamp.Unix() <= stream.LatestExportTime
			if mayContinueExport && stream.first.GetVersion() >= exportBoundary {
				return Position{}, newUncoveredError(stream.TableName)
			}
		}
		if aligned.Timestamp.Before(seek.timestamp) {
			seek.timestamp = aligned.Timestamp
		}
		if aligned.IncludedVersion != 0 {
			included = getEarlier(included, getPositionAfter(aligned.IncludedVersion-1))
		}
		seek.first = getLater(seek.first, stream.first)
	}
	trimPoint, marker, err := m.findTrimPoint(ctx, m.logs, Position{})
	isTrimmed := trimPoint.GetVersion() >= exportBoundary
	if err == nil && !isTrimmed && marker.Key != nil {
		isTrimmed, err = mayHaveTrimmed(ctx, m.transaction, marker, seek.timestamp)
	}
	if err != nil {
		return trimPoint, err
	}
	if isTrimmed {
		return trimPoint, apierror.Errorf(apierror.CodeTrimmedData,
			"Records from the time in From on may have been trimmed")
	}
	found, err := seek.findPosition(ctx, m.transaction)
	if errors.Is(err, errSeekLimit) {
		err = nil
	}
	position := getLater(getEarlier(found, included), seek.first).getCommitStart().getPredecessor()
	return getLater(position, trimPoint), err
}
