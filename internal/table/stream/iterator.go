package stream

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// IteratorLifetime is the store time for which a shard iterator is valid.
const IteratorLifetime = 15 * time.Minute

// Errors of GetShardIterator and GetRecords.
var (
	// ErrInvalidIterator means that no node issued the iterator.
	ErrInvalidIterator = errors.New("stream: invalid shard iterator")
	// ErrExpiredIterator means that the iterator is older than IteratorLifetime, or from before a restore or a recovery.
	ErrExpiredIterator = errors.New("stream: expired shard iterator")
	// ErrTrimmed means that a row at or after the requested position was trimmed.
	ErrTrimmed = errors.New("stream: position is beyond the trim horizon")
	// ErrPositionOutsideShard means that a sequence number is not in the shard's range.
	ErrPositionOutsideShard = errors.New("stream: sequence number is outside the shard")
)

// IteratorType selects where an iterator starts.
type IteratorType string

// The iterator types, spelled as in the protocol.
const (
	TrimHorizon         IteratorType = "TRIM_HORIZON"
	Latest              IteratorType = "LATEST"
	AtSequenceNumber    IteratorType = "AT_SEQUENCE_NUMBER"
	AfterSequenceNumber IteratorType = "AFTER_SEQUENCE_NUMBER"
	AtTimestamp         IteratorType = "AT_TIMESTAMP"
)

// IteratorStart is an IteratorType with the argument that it takes, if any.
type IteratorStart struct {
	Type      IteratorType
	Position  Position
	Timestamp time.Time
	// IncludedVersion is 0, or the version from which AtTimestamp includes every record, whatever its time.
	IncludedVersion kv.Version
	// IsExportBoundary means that an export at Timestamp ends before IncludedVersion.
	IsExportBoundary bool
}

// iteratorFormatVersion is also that of a FeedCursor.
const iteratorFormatVersion = 2

// cursor is the fixed-size part of a shard iterator. The result of formatIteratorScope and appendRestartTime follows it.
type cursor struct {
	FormatVersion uint8
	StreamID      uint32
	Label         [len(labelLayout)]byte
	ShardNumber   uint32
	ShardStart    uint16
	// Next is the lowest position that has not been returned.
	Next Position
	// FollowsTrimHorizon is true until a TRIM_HORIZON iterator returns a page.
	// Trimming then moves the cursor instead of invalidating it.
	FollowsTrimHorizon bool
	// Backlog is 0 unless the next page is predicted to be full. It is then 1 plus the bit length of
	// the milliseconds in which the last page was written. It changes speed, never results.
	Backlog  uint8
	IssuedAt time.Duration
}

// formatIteratorScope returns the table name, followed by "/" and RestoredAt, and by "/" and Incarnation, if they are set.
// Two restores of one backup have about equal store times, so IssuedAt does not separate their iterators.
func (d *Descriptor) formatIteratorScope() string {
	scope := d.TableName
	for _, mark := range [...]int64{int64(d.RestoredAt), int64(d.Incarnation)} {
		if mark != 0 {
			scope += "/" + strconv.FormatInt(mark, 16)
		}
	}
	return scope
}

func getScopeTableName(scope string) string {
	tableName, _, _ := strings.Cut(scope, "/")
	return tableName
}

func (c *cursor) formatIterator(scope string) string {
	encoded, _ := binary.Append(make([]byte, 0, 128), binary.BigEndian, c) // A fixed-size struct always encodes.
	return base64.RawURLEncoding.EncodeToString(append(encoded, scope...))
}

func parseIterator(iterator string) (parsed cursor, scope string, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(iterator)
	if err != nil {
		return parsed, "", ErrInvalidIterator
	}
	size, err := binary.Decode(encoded, binary.BigEndian, &parsed)
	if err != nil || parsed.FormatVersion != iteratorFormatVersion || size == len(encoded) || !utf8.Valid(encoded[size:]) {
		return parsed, "", ErrInvalidIterator
	}
	return parsed, string(encoded[size:]), nil
}

// GetIteratorTableName returns the only table whose records GetRecords can return for iterator.
func GetIteratorTableName(iterator string) (tableName string, isValid bool) {
	_, scope, err := parseIterator(iterator)
	return getScopeTableName(scope), err == nil
}

// CreateIterator returns an iterator over shard that begins at start.
func (d *Descriptor) CreateIterator(ctx context.Context, transaction *kv.Transaction, shard *Shard, start IteratorStart) (string, error) {
	result := cursor{
		FormatVersion: iteratorFormatVersion, StreamID: d.ID, ShardNumber: shard.Number, ShardStart: shard.Start,
		IssuedAt: transaction.At.StoreTime,
	}
	copy(result.Label[:], d.FormatLabel())
	log := shardLog{descriptor: d, transaction: transaction, shardStart: shard.Start, first: shard.First, end: shard.Last}
	if !shard.IsClosed() {
		log.end = getPositionAfter(transaction.At.Version)
	}
	var err error
	switch start.Type {
	case TrimHorizon:
		result.Next, result.FollowsTrimHorizon = shard.First, true
	case Latest:
		result.Next = log.end
	case AtTimestamp:
		result.Next, err = timeSeek{log, log.first, log.end, start.Timestamp}.findPosition(ctx, transaction)
		if err == nil && start.IncludedVersion != 0 {
			log.end = result.Next
			result.Next, err = log.seekRetainedRecord(ctx, getPositionAfter(start.IncludedVersion-1))
		}
	case AtSequenceNumber, AfterSequenceNumber:
		if shard.isClosedAtIncarnation() {
			start.Position = getEarlier(start.Position, shard.Last)
		}
		result.Next, err = log.seekPosition(ctx, start)
	}
	if err != nil {
		return "", err
	}
	restarts, err := transaction.Store.ListRestarts(ctx, transaction.At.Version)
	if err != nil {
		return "", err
	}
	return result.formatIterator(appendRestartTime(d.formatIteratorScope(), restarts, result.IssuedAt)), nil
}

// FindRetainedReset returns the version of the first of resets that follows the opening of the oldest
// retained shard, or 0. So a large reset causes repeated records only until its own records are trimmed.
func (d *Descriptor) FindRetainedReset(
	ctx context.Context, transaction *kv.Transaction, resets []kv.ClockReset,
) (kv.Version, error) {
	oldest, err := d.ListShards(ctx, transaction, GetAllShardNumbers(), 1)
	for _, reset := range resets {
		if len(oldest) > 0 && oldest[0].First.GetVersion() < reset.Version {
			return reset.Version, nil
		}
	}
	return 0, err
}

// shardLog is the part of a log that belongs to one shard, at one version.
type shardLog struct {
	descriptor  *Descriptor
	transaction *kv.Transaction
	shardStart  uint16
	first       Position
	// end is the position that follows the shard's committed records.
	end Position
}

func (l *shardLog) readRows(ctx context.Context, begin Position, rowLimit, byteLimit int) (kv.RangeResult, error) {
	if !begin.isBefore(l.end) {
		return kv.RangeResult{}, nil
	}
	rows := l.descriptor.getLogRange(l.shardStart, begin, l.end)
	return l.transaction.GetRange(ctx, kv.RangeRead{Range: rows, RowLimit: rowLimit, ByteLimit: byteLimit})
}

func (l *shardLog) seekPosition(ctx context.Context, start IteratorStart) (Position, error) {
	position := start.Position
	if position.isBefore(l.first) || l.end.isBefore(position) {
		return position, ErrPositionOutsideShard
	}
	// A trim marker is the first row of its log, so no later row needs to be read.
	result, err := l.readRows(ctx, position, 1, maxPageBytes)
	isFound := len(result.Rows) > 0 && getKeyPosition(result.Rows[0].Key) == position
	switch {
	case err != nil:
	case len(result.Rows) > 0 && getRowKind(result.Rows[0]) == rowTrimMarker && (!isFound || start.Type != AfterSequenceNumber):
		err = ErrTrimmed
	case !isFound:
		err = l.checkMissingRecord(ctx, position)
	}
	if start.Type == AfterSequenceNumber && position != l.end {
		position = position.getSuccessor()
	}
	return position, err
}

// seekRetainedRecord returns a position in the shard, after which follow its retained records from position on.
func (l *shardLog) seekRetainedRecord(ctx context.Context, position Position) (Position, error) {
	if position.isBefore(l.first) {
		position = l.first
	}
	result, err := l.readRows(ctx, position, 1, maxPageBytes)
	if len(result.Rows) == 0 {
		return l.end, err
	}
	position = getKeyPosition(result.Rows[0].Key)
	if getRowKind(result.Rows[0]) == rowTrimMarker {
		position = position.getSuccessor()
	}
	return position, nil
}

func (l shardLog) readFirstRow(ctx context.Context, begin, end Position) ([]kv.Row, error) {
	l.end = end
	result, err := l.readRows(ctx, begin, 1, maxPageBytes)
	return result.Rows, err
}
