package protocol

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

func (c *call) getRecords(ctx context.Context, dst []byte) ([]byte, error) {
	var request schema.GetRecordsRequest
	err := c.finishDecoding(c.decodeMembers(func(name []byte) (err error) {
		switch string(name) {
		case "ShardIterator":
			request.ShardIterator, err = c.input.Str()
		case "Limit":
			request.Limit = new(int64)
			*request.Limit, err = c.input.Int64()
		default:
			err = c.input.Skip()
		}
		return err
	}))
	if err != nil {
		return nil, err
	}
	page, err := c.service.GetRecords(ctx, &request)
	if err != nil {
		return nil, err
	}
	// An iterator grants nothing: each page needs the right on the table that it came from.
	if err := c.checkRight(auth.Read, page.TableName); err != nil {
		return nil, err
	}
	dst = append(dst, `{"Records":[`...)
	for index := range page.Records {
		dst = c.appendRecord(appendSeparator(dst), page, &page.Records[index])
	}
	dst = append(dst, ']')
	if page.NextShardIterator != "" {
		dst = appendStringMember(dst, "NextShardIterator", page.NextShardIterator)
	}
	return append(dst, '}'), nil
}

func (c *call) appendRecord(dst []byte, page *stream.Page, record *stream.Record) []byte {
	dst = page.AppendEventID(append(dst, `{"eventID":"`...), record)
	dst = append(dst, `","eventVersion":"1.1","eventSource":"aws:dynamodb"`...)
	dst = appendStringMember(dst, "eventName", record.EventName)
	dst = appendStringMember(dst, "awsRegion", c.request.Region)
	if record.IsExpiry {
		dst = append(dst, `,"userIdentity":{"Type":"Service","PrincipalId":"dynamodb.amazonaws.com"}`...)
	}
	dst = append(record.Position.AppendSequenceNumber(append(dst, `,"dynamodb":{"SequenceNumber":"`...)), '"')
	dst = appendIntegerMember(dst, "ApproximateCreationDateTime", record.CreatedAtSeconds)
	dst = appendIntegerMember(dst, "SizeBytes", int64(record.SizeBytes))
	dst = appendStringMember(dst, "StreamViewType", string(page.View))
	dst = appendItemMember(dst, "Keys", record.Keys)
	dst = appendItemMember(dst, "NewImage", record.NewImage)
	dst = appendItemMember(dst, "OldImage", record.OldImage)
	return append(dst, "}}"...)
}
