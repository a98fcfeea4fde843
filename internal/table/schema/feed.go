package schema

import (
	"math"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// maxFeedTableCount equals the tables that one transaction can write.
const maxFeedTableCount int = 100

// The values of GetTransactionsRequest.From that name no position.
const (
	FromOldest string = "oldest"
	FromNow    string = "now"
)

// GetTransactionsRequest is the input of GetTransactions, an operation that DynamoDB does not have.
type GetTransactionsRequest struct {
	TableNames []string
	// From is FromOldest, FromNow, an RFC 3339 time, a sequence number or a cursor.
	From string
	// Until is a sequence number, or empty for the present.
	Until string `json:",omitempty"`
	// Limit bounds the transactions of the page, and may be 0.
	Limit *int64 `json:",omitempty"`
}

// Validate returns the request with its tables' names.
func (r *GetTransactionsRequest) Validate(account Account) (request *stream.FeedRequest, err error) {
	var c constraints
	c.checkOptionalNumber("limit", r.Limit, 0, math.MaxInt32)
	if err := c.getError(); err != nil {
		return nil, err
	}
	if count := len(r.TableNames); count == 0 || count > maxFeedTableCount {
		return nil, item.ValidationErrorf("TableNames has %d tables; it must have 1 to %d", count, maxFeedTableCount)
	}
	request = &stream.FeedRequest{Limit: int(getOrDefault(r.Limit, math.MaxInt32))}
	for index := range r.TableNames {
		tableName, err := account.ResolveTableName(&r.TableNames[index])
		if err != nil {
			return nil, err
		}
		request.TableNames = append(request.TableNames, tableName)
	}
	slices.Sort(request.TableNames)
	request.TableNames = slices.Compact(request.TableNames)
	if r.Until != "" {
		until, isValid := stream.ParseSequenceNumber(r.Until)
		if !isValid {
			return nil, item.ValidationErrorf("Until must be a sequence number of 31 digits, not %.100q", r.Until)
		}
		request.Until = &until
	}
	request.Start, err = parseFeedStart(r.From)
	return request, err
}

func parseFeedStart(from string) (start stream.FeedStart, err error) {
	if cursor, isCursor := stream.ParseFeedCursor(from); isCursor {
		start.Cursor = &cursor
	} else if position, isSequenceNumber := stream.ParseSequenceNumber(from); isSequenceNumber {
		start.Type, start.Position = stream.AfterSequenceNumber, position
	} else if timestamp, err := time.Parse(time.RFC3339, from); err == nil {
		start.Type, start.Timestamp = stream.AtTimestamp, timestamp
	} else if from == FromOldest {
		start.Type = stream.TrimHorizon
	} else if from == FromNow {
		start.Type = stream.Latest
	} else {
		return start, item.ValidationErrorf("From must be %q, %q, a time such as 2030-01-31T12:00:00Z, "+
			"a sequence number or a cursor, not %.100q", FromOldest, FromNow, from)
	}
	return start, nil
}
