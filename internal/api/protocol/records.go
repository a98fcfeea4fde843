package protocol

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const (
	// maxRecordsJSONSize ends a page whose records are far larger as JSON than by their size.
	maxRecordsJSONSize = 8 << 20
	// A page's cost covers about prepaidRecordsJSONSize. Further JSON is charged in steps, and a refusal ends the page.
	prepaidRecordsJSONSize = 2 << 20
	recordsJSONStep        = 1 << 20
	// recordEnvelopeSize is about the JSON size of a record without its key and images.
	recordEnvelopeSize = 350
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
	// An iterator grants nothing: each page needs the right on its table. The service refuses an invalid iterator.
	if tableName, isValid := stream.GetIteratorTableName(request.ShardIterator); isValid {
		if err := c.checkRight(auth.Read, tableName); err != nil {
			return nil, err
		}
	}
	page, err := c.service.GetRecords(ctx, &request)
	if err != nil {
		return nil, err
	}
	defer page.Release()
	c.service.Consumers.RecordPage(c.request.AccessKeyID, page)
	estimatedSize := 0
	for index := range page.Records {
		estimatedSize += recordEnvelopeSize + page.Records[index].SizeBytes
	}
	dst = append(choosePageBuffer(dst, estimatedSize), `{"Records":[`...)
	encoder := newRecordEncoder(page.StreamID, page.View, c.request.Region, "")
	budget := jsonBudget{prepaidRecordsJSONSize}
	for index := range page.Records {
		if !budget.allowsMore(ctx, len(dst)) {
			page.Truncate(index)
			break
		}
		dst = encoder.appendRecord(appendSeparator(dst), &page.Records[index])
	}
	dst = append(dst, ']')
	if page.NextShardIterator != "" {
		dst = appendStringMember(dst, "NextShardIterator", page.NextShardIterator)
	}
	return append(dst, '}'), nil
}

// jsonBudget charges for the JSON of a page.
type jsonBudget struct{ chargedSize int }

// allowsMore reports whether a response of jsonSize bytes may take another record.
func (b *jsonBudget) allowsMore(ctx context.Context, jsonSize int) bool {
	if jsonSize >= b.chargedSize && jsonSize < maxRecordsJSONSize {
		if step := jsonSize - b.chargedSize + recordsJSONStep; admission.Spend(ctx, step) == nil {
			b.chargedSize += step
		}
	}
	return jsonSize < min(b.chargedSize, maxRecordsJSONSize)
}

// recordEncoder writes the records of one stream.
type recordEncoder struct {
	streamID uint32
	// expiryMember is the userIdentity of a deletion by time to live.
	expiryMember string
	// sharedMembers is the text that all records have between eventName and the sequence number.
	sharedMembers []byte
	// offsets[i] is where attribute i of the current NewImage starts in the output.
	offsets []int
}

// newRecordEncoder selects the format of GetRecords or, with a streamARN, the one that Lambda gives to handlers.
func newRecordEncoder(streamID uint32, view catalog.StreamView, region, streamARN string) recordEncoder {
	encoder := recordEncoder{
		streamID: streamID, offsets: make([]int, 0, 32),
		expiryMember: `,"userIdentity":{"Type":"Service","PrincipalId":"dynamodb.amazonaws.com"}`,
	}
	members := append(make([]byte, 0, 192), `,"eventVersion":"1.1","eventSource":"aws:dynamodb"`...)
	if streamARN != "" {
		members = appendStringMember(members, "eventSourceARN", streamARN)
		encoder.expiryMember = `,"userIdentity":{"type":"Service","principalId":"dynamodb.amazonaws.com"}`
	}
	members = append(appendStringMember(members, "awsRegion", region), `,"dynamodb":{`...)
	members = appendStringMember(members, "StreamViewType", string(view))
	encoder.sharedMembers = append(members, `,"SequenceNumber":"`...)
	return encoder
}

func (e *recordEncoder) appendRecord(dst []byte, record *stream.Record) []byte {
	dst = record.AppendEventID(append(dst, `{"eventID":"`...), e.streamID)
	dst = append(append(append(dst, `","eventName":"`...), record.EventName...), '"')
	if record.IsExpiry {
		dst = append(dst, e.expiryMember...)
	}
	dst = append(record.Position.AppendSequenceNumber(append(dst, e.sharedMembers...)), '"')
	dst = appendIntegerMember(dst, "ApproximateCreationDateTime", record.CreatedAtSeconds)
	dst = appendIntegerMember(dst, "SizeBytes", int64(record.SizeBytes))
	dst = appendItemMember(dst, "Keys", record.Keys)
	if len(record.NewImage) > 0 && len(record.OldImage) > 0 {
		dst = e.appendBothImages(dst, record.NewImage, record.OldImage)
	} else {
		dst = appendItemMember(appendItemMember(dst, "NewImage", record.NewImage), "OldImage", record.OldImage)
	}
	return append(dst, "}}"...)
}

// appendBothImages copies the text of each attribute that is unchanged and at the same index.
func (e *recordEncoder) appendBothImages(dst []byte, newImage, oldImage item.Item) []byte {
	dst = append(dst, `,"NewImage":{`...)
	e.offsets = append(e.offsets[:0], len(dst))
	for _, attribute := range newImage {
		dst = item.AppendAttributeJSON(dst, attribute)
		e.offsets = append(e.offsets, len(dst))
	}
	newImageEnd := len(dst) - 1
	dst = append(dst, `,"OldImage":{`...)
	for index, attribute := range oldImage {
		if index < len(newImage) && attribute == newImage[index] {
			dst = append(dst, dst[e.offsets[index]:e.offsets[index+1]]...)
		} else {
			dst = item.AppendAttributeJSON(dst, attribute)
		}
	}
	// Each image ends in a comma.
	dst[newImageEnd], dst[len(dst)-1] = '}', '}'
	return dst
}
