package stream

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

// A feed is the records of several streams, merged into commit order and grouped by call.
// Every log key ends in its position, so a page reads the same interval of each log at one version.
//
// A call's position is that of its first change in any table. An interval (From, Until] has the
// calls whose positions are in it, so adjacent intervals neither share nor divide a call.

// FeedRequest asks for one page of a feed.
type FeedRequest struct {
	// TableNames is sorted, and has no duplicates.
	TableNames []string
	Start      FeedStart
	// Until is nil for the present.
	Until *Position
	// Limit bounds the calls. With 0, the page has only its cursor, and no log is read.
	Limit int
}

// FeedRecord is a record with its place in a feed.
type FeedRecord struct {
	*Record
	// StreamIndex is an index in FeedPage.Streams.
	StreamIndex int
	// EndsCall marks the last record of its call.
	EndsCall bool
}

// FeedPage is the result of GetTransactions. It has whole calls, unless its only call is larger than a page.
type FeedPage struct {
	// Streams has one read-only descriptor for each table.
	Streams []*Descriptor
	Records []FeedRecord
	// Cursor follows Records.
	Cursor FeedCursor
	// HasMore means that the page ended before both Until and Latest.
	HasMore bool
	// Latest is above every commit that was acknowledged before the request.
	Latest Position
	// Lag is the age of the first record, or 0 if there is none.
	Lag time.Duration
	set *streamSet
	// decoder holds the memory of Records until Release puts it in pool. It is nil if no log was read.
	decoder *pageDecoder
	pool    *sync.Pool
}

// Release lets later pages reuse the memory of p.Records. Calling it is optional.
func (p *FeedPage) Release() {
	if p.decoder != nil {
		p.decoder.reset()
		p.pool.Put(p.decoder)
	}
	p.Records, p.decoder = nil, nil
}

// GetCursorAfter returns the cursor that follows the record at index.
func (p *FeedPage) GetCursorAfter(index int) FeedCursor {
	return p.set.newCursor(p.Records[index].Position, !p.Records[index].EndsCall)
}

// Truncate keeps at most maxCount records, which is at least 1. It divides only the page's first call.
func (p *FeedPage) Truncate(maxCount int) {
	count := maxCount
	for count > 0 && !p.Records[count-1].EndsCall {
		count--
	}
	if count == 0 {
		count = maxCount
	}
	p.Cursor, p.HasMore, p.Records = p.GetCursorAfter(count-1), true, p.Records[:count]
}

// GetTransactions returns one page of a feed. Its errors are the store's, or those that a client sees.
func (r *Reader) GetTransactions(ctx context.Context, request *FeedRequest) (page *FeedPage, err error) {
	eventloop.Detach(ctx)
	err = kv.RunTransaction(ctx, r.store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		page, err = r.readFeedPage(ctx, transaction, request)
		return err
	})
	if err != nil || request.Limit == 0 {
		return page, err
	}
	recordCounts := make([]int, len(page.Streams))
	for _, record := range page.Records {
		recordCounts[record.StreamIndex]++
	}
	for index, descriptor := range page.Streams {
		r.observePage(descriptor.TableName, page.Lag, recordCounts[index])
	}
	return page, nil
}

func (r *Reader) readFeedPage(
	ctx context.Context, transaction *kv.Transaction, request *FeedRequest,
) (*FeedPage, error) {
	admission.LimitDelay(ctx, maxPageDelay)
	logs, from, err := r.resolveStart(ctx, transaction, request.TableNames, request.Start)
	if err != nil {
		return nil, err
	}
	page := &FeedPage{Cursor: from, Latest: GetLastPosition(transaction.At.Version), set: logs.streamSet, pool: &r.decoders}
	for _, stream := range logs.streams {
		if err := admission.UseTable(ctx, admission.TableUse{Table: stream.TableName}); err != nil {
			return nil, err
		}
		page.Streams = append(page.Streams, stream.Descriptor)
	}
	if request.Start.Cursor == nil && request.Start.Type == AfterSequenceNumber {
		if err := logs.checkSequenceNumber(ctx, transaction, from.Position); err != nil {
			return nil, err
		}
	}
	if err := logs.checkPosition(from.Position, page.Latest); err != nil {
		return nil, err
	}
	target := page.Latest
	if request.Until != nil {
		target = getEarlier(target, *request.Until)
	}
	last := target
	if logs.endedStream != nil {
		last = getEarlier(last, logs.end)
	}
	page.HasMore = from.Position.isBefore(target) || (from.IsPartial && !target.isBefore(from.Position.getCallStart()))
	if request.Limit == 0 || !page.HasMore {
		return page, nil
	}
	admitFeedPage(ctx, from.Position.GetVersion(), last.GetVersion(), transaction.At.Version)
	// A backlog's page is likely to be full. A refusal after its reads would waste them.
	if from.Position.GetVersion()+backlogVersionCount < transaction.At.Version {
		if err := admission.Reserve(ctx, fullFeedPageCost); err != nil {
			return nil, err
		}
	}
	rows, last, err := logs.readCalls(ctx, from, last)
	if err != nil {
		return nil, err
	}
	if len(rows) > 0 {
		last = getLater(last, rows[len(rows)-1].position)
	}
	page.Cursor = logs.newCursor(getLater(last, from.Position), false)
	page.HasMore = last.isBefore(target)
	return page, page.decodeRows(ctx, transaction, rows, request.Limit)
}

// checkPosition returns an error unless the feed can continue after position.
func (s *streamSet) checkPosition(position, latest Position) error {
	if latest.isBefore(position) {
		return apierror.Errorf(apierror.CodeValidation,
			"The sequence number in From is above this cluster's latest, %s", latest)
	}
	if s.endedStream != nil && !position.isBefore(s.end) {
		return apierror.Errorf(apierror.CodeResourceNotFound, "The stream of table %s ended at sequence number %s: "+
			"it was disabled, or the table was deleted. To continue with the other tables, start from that number",
			s.endedStream.TableName, s.end)
	}
	return nil
}

// readCalls returns the records of all calls in (from, readLast]. readLast is last, unless they fill a page.
func (m mergedLogs) readCalls(
	ctx context.Context, from FeedCursor, last Position,
) (rows []mergedRow, readLast Position, err error) {
	rows, readEnd, err := m.readRows(ctx, from.Position.getSuccessor(), last.getCommitEnd().getSuccessor())
	if err != nil {
		return nil, last, err
	}
	if isTrimmed, err := m.hasTrimmedRows(ctx, rows, readEnd); err != nil {
		return nil, last, err
	} else if isTrimmed {
		return nil, last, apierror.Errorf(apierror.CodeTrimmedData,
			"Records after sequence number %s have been trimmed", from.Position)
	}
	rows = slices.DeleteFunc(rows, func(merged mergedRow) bool {
		call := merged.position.getCallStart()
		isPassed := !from.IsPartial && !from.Position.isBefore(call)
		return isPassed || last.isBefore(call) || getRowKind(*merged.row) == rowEndMarker
	})
	return rows, getEarlier(last, readEnd.getPredecessor()), nil
}

// decodeRows sets p.Records from as many of rows as a page holds.
func (p *FeedPage) decodeRows(
	ctx context.Context, transaction *kv.Transaction, rows []mergedRow, callLimit int,
) error {
	if len(rows) == 0 {
		return nil
	}
	stored, endsCall := make([]kv.Row, 0, len(rows)), make([]bool, 0, len(rows))
	for index := 0; index < len(rows) && callLimit > 0; index++ {
		isLast := index+1 == len(rows) || rows[index+1].position.getCallStart() != rows[index].position.getCallStart()
		stored, endsCall = append(stored, *rows[index].row), append(endsCall, isLast)
		if isLast {
			callLimit--
		}
	}
	spentCost, err := spendOnRows(ctx, stored)
	if err != nil {
		return err
	}
	p.decoder = p.pool.Get().(*pageDecoder)
	decoder := p.decoder
	for index, row := range stored {
		if decoder.sizeBytes+index*feedRecordOverhead >= maxFeedPageBytes {
			break
		}
		decoder.keySchema = p.Streams[rows[index].streamIndex].KeySchema
		if err := decoder.decodeRow(row); err != nil {
			return keys.LocateError(err, row.Key)
		}
	}
	p.Records = make([]FeedRecord, len(decoder.records))
	for index := range p.Records {
		p.Records[index] = FeedRecord{&decoder.records[index], int(rows[index].streamIndex), endsCall[index]}
	}
	if len(p.Records) < len(rows) {
		p.Truncate(len(p.Records))
		decoder.chunked = slices.DeleteFunc(decoder.chunked, func(images recordImages) bool {
			return images.recordIndex >= len(p.Records)
		})
	}
	p.Lag = measureRecordAge(stored[0], transaction.At)
	if err := decoder.loadChunks(ctx, transaction.Store, transaction.At.Version); err != nil {
		return err
	}
	return spendOnAttributes(ctx, decoder.records, spentCost)
}
