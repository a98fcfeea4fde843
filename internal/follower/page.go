package follower

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// The fixed parts of a response, which has each transaction on a line of its own.
const (
	pagePrefix        string = `{"Transactions":[`
	transactionPrefix string = `{"Records":[`
	partialSuffix     string = `],"IsPartial":true}`
	cursorPrefix      string = `],"Cursor":"`
)

// page is one response of GetTransactions.
type page struct {
	// transactions refers to body.
	transactions [][]byte
	body         *bytes.Buffer
	cursor       stream.FeedCursor
	latest       stream.Position
	hasMore      bool
	// firstRecordTime is by this machine's clock, and early by up to the call's duration.
	firstRecordTime time.Time
	// The scheduler sets these, for Batch.
	concurrency int
	latency     time.Duration
}

// parsePage divides body, the response to a call that was sent at sendTime, without parsing its records.
func parsePage(body *bytes.Buffer, sendTime time.Time) (*page, error) {
	lines := bytes.Split(body.Bytes(), []byte("\n"))
	var trailer struct {
		Cursor, LatestSequenceNumber string
		HasMore                      bool
		LagMillis                    int64
	}
	err := json.Unmarshal(slices.Concat(lines[0], lines[len(lines)-1]), &trailer)
	cursor, hasCursor := stream.ParseFeedCursor(trailer.Cursor)
	latest, hasLatest := stream.ParseSequenceNumber(trailer.LatestSequenceNumber)
	if err != nil || string(lines[0]) != pagePrefix || !hasCursor || !hasLatest {
		return nil, fmt.Errorf("the response %.100q is not a page of GetTransactions", body.Bytes())
	}
	transactions := lines[1 : len(lines)-1]
	for index, line := range transactions {
		transactions[index] = bytes.TrimSuffix(line, []byte(","))
	}
	firstRecordTime := sendTime.Add(-time.Duration(trailer.LagMillis) * time.Millisecond)
	return &page{
		transactions: transactions, body: body, cursor: cursor, latest: latest, hasMore: trailer.HasMore,
		firstRecordTime: firstRecordTime,
	}, nil
}

// FindCursor returns the cursor of a transaction's JSON. It needs only the end of that text.
func FindCursor(transaction []byte) (cursor string, isValid bool) {
	text, hasEnd := bytes.CutSuffix(transaction, []byte(`"}`))
	index := bytes.LastIndex(text, []byte(cursorPrefix))
	if !hasEnd || index < 0 {
		return "", false
	}
	cursor = string(text[index+len(cursorPrefix):])
	_, isValid = stream.ParseFeedCursor(cursor)
	return cursor, isValid
}

// transactionJoiner joins the parts of a transaction that is larger than a page.
type transactionJoiner struct {
	// unfinished is nil, or the JSON of a transaction up to the comma after a record.
	unfinished []byte
}

// addPages returns the batch that pages complete. Its Cursor is empty if all of them end inside a transaction.
func (j *transactionJoiner) addPages(pages []*page) (batch Batch) {
	for _, next := range pages {
		batch.Concurrency, batch.CallLatencies = next.concurrency, append(batch.CallLatencies, next.latency)
		transactions := next.transactions
		if j.unfinished != nil {
			transactions[0], j.unfinished = append(j.unfinished, transactions[0][len(transactionPrefix):]...), nil
		} else if next.cursor.IsPartial {
			transactions[0] = slices.Clone(transactions[0])
		}
		if next.cursor.IsPartial { // The page has no other transaction.
			j.unfinished = append(bytes.TrimSuffix(transactions[0], []byte(partialSuffix)), ',')
			continue
		}
		if len(batch.Transactions) == 0 && len(transactions) > 0 {
			batch.Lag = time.Since(next.firstRecordTime)
		}
		batch.Transactions, batch.Cursor = append(batch.Transactions, transactions...), next.cursor.String()
	}
	return batch
}
