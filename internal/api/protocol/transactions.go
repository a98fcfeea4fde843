package protocol

import (
	"context"
	"strconv"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// getTransactions writes each transaction on a line of its own, so that a client can
// divide a page without parsing it:
//
//	{"Transactions":[
//	{"Records":[...],"Cursor":"..."},
//	{"Records":[...],"Cursor":"..."}
//	],"Cursor":"...","HasMore":false,"LatestSequenceNumber":"...","LagMillis":12}
//
// A transaction that continues on the next page has "IsPartial":true in place of its cursor.
func (c *call) getTransactions(ctx context.Context, dst []byte) ([]byte, error) {
	var input schema.GetTransactionsRequest
	if err := c.unmarshalBodyWithLists(ctx, &input); err != nil {
		return nil, err
	}
	request, err := input.Validate(c.getCaller().Account)
	if err != nil {
		return nil, err
	}
	for _, tableName := range request.TableNames {
		if err := c.checkRight(auth.Read, tableName); err != nil {
			return nil, err
		}
	}
	page, err := c.service.GetTransactions(ctx, request)
	if err != nil {
		return nil, err
	}
	defer page.Release()
	if request.Limit > 0 {
		c.service.Consumers.RecordFeedPage(c.request.AccessKeyID, page)
	}
	estimatedSize := 0
	for _, record := range page.Records {
		estimatedSize += recordEnvelopeSize + record.SizeBytes
	}
	dst = c.appendTransactions(ctx, append(choosePageBuffer(dst, estimatedSize), `{"Transactions":[`...), page)
	dst = page.Cursor.AppendText(append(dst, "\n"+`],"Cursor":"`...))
	dst = strconv.AppendBool(append(dst, `","HasMore":`...), page.HasMore)
	dst = append(page.Latest.AppendSequenceNumber(append(dst, `,"LatestSequenceNumber":"`...)), '"')
	return append(appendIntegerMember(dst, "LagMillis", page.Lag.Milliseconds()), '}'), nil
}

// appendTransactions truncates page if its JSON is too large.
func (c *call) appendTransactions(ctx context.Context, dst []byte, page *stream.FeedPage) []byte {
	encoders, account := make([]recordEncoder, len(page.Streams)), c.getCaller().Account
	for index, descriptor := range page.Streams {
		arn := account.FormatStreamARN(descriptor.TableName, descriptor.FormatLabel())
		encoders[index] = newRecordEncoder(descriptor.ID, descriptor.View, c.request.Region, arn)
	}
	// wholeSize is the size of dst after its last whole transaction.
	budget, wholeSize := jsonBudget{2 * prepaidRecordsJSONSize}, len(dst)
	for index, record := range page.Records {
		if !budget.allowsMore(ctx, len(dst)) {
			page.Truncate(index)
			break
		}
		if len(dst) == wholeSize {
			dst = append(appendSeparator(dst), "\n"+`{"Records":[`...)
		}
		dst = encoders[record.StreamIndex].appendRecord(appendSeparator(dst), record.Record)
		if record.EndsCall {
			dst = append(page.GetCursorAfter(index).AppendText(append(dst, `],"Cursor":"`...)), `"}`...)
			wholeSize = len(dst)
		}
	}
	if len(page.Records) > 0 && page.Cursor.IsPartial {
		return append(dst, `],"IsPartial":true}`...)
	}
	return dst[:wholeSize]
}
