package stream

import (
	"context"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// A page of a feed ends with the call that reaches maxFeedPageBytes, counting feedRecordOverhead for each record.
	maxFeedPageBytes   int = 2 << 20
	feedRecordOverhead int = 450
	// maxLogsPerRead bounds the rows that one store call returns beyond its byte limits.
	maxLogsPerRead int = 1024
	// The built-in store puts scans of up to firstLogReadBytes in shared messages.
	firstLogReadBytes int = 32 << 10
	// maxFeedSeekReadCount bounds the scan of a seek by time, which then starts early.
	maxFeedSeekReadCount int = 8
)

// mergedLogs is all logs of a streamSet at one version, in commit order.
type mergedLogs struct {
	*streamSet
	transaction *kv.Transaction
}

type mergedRow struct {
	position    Position
	streamIndex int32
	row         *kv.Row
}

// logScan is the unread rest of one log.
type logScan struct {
	feedLog
	next Position
	// byteLimit is the highest limit of its next read.
	byteLimit int
}

// readRows returns all rows in [begin, readEnd). readEnd is end, or the end of the commit that fills a page.
//
// The rate of each log is unknown, so a round divides twice a page among the unfinished logs, and lowers
// readEnd to the page that the rows so far fill. At most half of the logs can then be left unfinished.
func (m mergedLogs) readRows(
	ctx context.Context, begin, end Position,
) (rows []mergedRow, readEnd Position, err error) {
	scans := make([]logScan, len(m.logs))
	for index, log := range m.logs {
		scans[index] = logScan{log, begin, firstLogReadBytes}
	}
	heldBytes := 0
	for {
		scans = slices.DeleteFunc(scans, func(scan logScan) bool { return !scan.next.isBefore(end) })
		if len(scans) == 0 {
			return rows, end, nil
		}
		reads, reservedBytes := make([]kv.RangeRead, min(len(scans), maxLogsPerRead)), 0
		for index := range reads {
			scan := &scans[index]
			reads[index].Range = m.streams[scan.streamIndex].getLogRange(scan.shardStart, scan.next, end)
			reads[index].ByteLimit = min(scan.byteLimit, 2*maxFeedPageBytes/len(reads))
			reservedBytes += reads[index].ByteLimit
		}
		results, err := m.readRanges(ctx, reads, reservedBytes, heldBytes)
		if err != nil {
			return nil, end, err
		}
		for index, result := range results {
			scan := &scans[index]
			for rowIndex := range result.Rows {
				row := &result.Rows[rowIndex]
				rows = append(rows, mergedRow{getKeyPosition(row.Key), int32(scan.streamIndex), row})
			}
			heldBytes += sumValueBytes(result.Rows)
			scan.next, scan.byteLimit = end, maxFeedPageBytes
			if result.More {
				scan.next = rows[len(rows)-1].position.getSuccessor()
			}
		}
		slices.SortFunc(rows, func(a, b mergedRow) int { return a.position.Compare(b.position) })
		rows, end = limitToPage(rows, end)
	}
}

// limitToPage drops the commits after the one that fills a page, and lowers end to them.
func limitToPage(rows []mergedRow, end Position) ([]mergedRow, Position) {
	byteCount := 0
	for index, merged := range rows {
		if byteCount >= maxFeedPageBytes {
			if commitEnd := rows[index-1].position.getCommitEnd(); commitEnd.isBefore(merged.position) {
				return rows[:index], commitEnd.getSuccessor()
			}
		}
		byteCount += len(merged.row.Value) + feedRecordOverhead
	}
	return rows, end
}

// readRanges reads after a reservation of reservedBytes. The call holds heldBytes of earlier rows.
func (m mergedLogs) readRanges(
	ctx context.Context, reads []kv.RangeRead, reservedBytes, heldBytes int,
) ([]kv.RangeResult, error) {
	readCost := admission.RowReadCost * len(reads)
	if err := admission.ReserveOrWait(ctx, readCost+reservedBytes, heldBytes); err != nil {
		return nil, err
	}
	if err := admission.Spend(ctx, readCost); err != nil {
		return nil, err
	}
	return m.transaction.Store.GetRanges(ctx, m.transaction.At.Version, reads)
}

// visitFirstRows calls visit with the first row in [begin, end) of each of logs that has one.
func (m mergedLogs) visitFirstRows(
	ctx context.Context, logs []feedLog, begin, end Position, visit func(kv.Row),
) error {
	if !begin.isBefore(end) {
		return nil
	}
	for part := range slices.Chunk(logs, maxLogsPerRead) {
		reads := make([]kv.RangeRead, len(part))
		for index, log := range part {
			reads[index] = kv.RangeRead{
				Range:    m.streams[log.streamIndex].getLogRange(log.shardStart, begin, end),
				RowLimit: 1,
			}
		}
		results, err := m.readRanges(ctx, reads, admission.KeyReadCost*len(reads), 0)
		if err != nil {
			return err
		}
		for _, result := range results {
			if len(result.Rows) > 0 {
				visit(result.Rows[0])
			}
		}
	}
	return nil
}

// findTrimPoint returns the highest trim marker of logs from begin on and its row, or zero values.
func (m mergedLogs) findTrimPoint(
	ctx context.Context, logs []feedLog, begin Position,
) (trimPoint Position, marker kv.Row, err error) {
	err = m.visitFirstRows(ctx, logs, begin, getPositionAfter(m.transaction.At.Version), func(row kv.Row) {
		if position := getKeyPosition(row.Key); getRowKind(row) == rowTrimMarker && trimPoint.isBefore(position) {
			trimPoint, marker = position, row
		}
	})
	return trimPoint, marker, err
}

// hasTrimmedRows reports whether a row at or after the begin of a readRows was trimmed, given its results.
//
// A trim marker may lie beyond readEnd. But all logs of a stream are trimmed to one horizon at once,
// so a stream with a retained row has its markers before that row. Only the others need another read.
func (m mergedLogs) hasTrimmedRows(ctx context.Context, rows []mergedRow, readEnd Position) (bool, error) {
	hasRow := make([]bool, len(m.streams))
	for _, merged := range rows {
		if getRowKind(*merged.row) == rowTrimMarker {
			return true, nil
		}
		hasRow[merged.streamIndex] = true
	}
	var uncheckedLogs []feedLog
	for _, log := range m.logs {
		if !hasRow[log.streamIndex] {
			uncheckedLogs = append(uncheckedLogs, log)
		}
	}
	trimPoint, _, err := m.findTrimPoint(ctx, uncheckedLogs, readEnd)
	return trimPoint != Position{}, err
}

func (m mergedLogs) readFirstRow(ctx context.Context, begin, end Position) (first []kv.Row, err error) {
	err = m.visitFirstRows(ctx, m.logs, begin, end, func(row kv.Row) {
		if len(first) == 0 || getKeyPosition(row.Key).isBefore(getKeyPosition(first[0].Key)) {
			first = append(first[:0], row)
		}
	})
	return first, err
}

var errSeekLimit = errors.New("stream: the seek has made maxFeedSeekReadCount reads")

func (m mergedLogs) readSeekRows(ctx context.Context, begin, end Position, readCount int) (kv.RangeResult, error) {
	if readCount == maxFeedSeekReadCount {
		return kv.RangeResult{}, errSeekLimit
	}
	rows, readEnd, err := m.readRows(ctx, begin, end)
	result := kv.RangeResult{More: readEnd != end}
	for _, merged := range rows {
		if getRowKind(*merged.row) != rowEndMarker {
			result.Rows = append(result.Rows, *merged.row)
		}
	}
	return result, err
}
