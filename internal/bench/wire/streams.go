package wire

import (
	"bytes"
	"context"
)

// Shard is one entry of a DescribeStream response.
type Shard struct {
	ID                  string `json:"ShardId"`
	ParentID            string `json:"ParentShardId"`
	SequenceNumberRange struct{ EndingSequenceNumber string }
}

// ListShards returns the shards of a stream after exclusiveStartID, which may be empty, in ascending id order.
func (c *Client) ListShards(ctx context.Context, streamARN, exclusiveStartID string) ([]Shard, error) {
	var shards []Shard
	for input := (Object{"StreamArn": streamARN}); ; {
		if exclusiveStartID != "" {
			input["ExclusiveStartShardId"] = exclusiveStartID
		}
		var output struct {
			StreamDescription struct {
				Shards               []Shard
				LastEvaluatedShardID string `json:"LastEvaluatedShardId"`
			}
		}
		if err := c.CallJSON(ctx, DescribeStream, input, &output); err != nil {
			return nil, err
		}
		shards = append(shards, output.StreamDescription.Shards...)
		exclusiveStartID = output.StreamDescription.LastEvaluatedShardID
		if exclusiveStartID == "" {
			return shards, nil
		}
	}
}

// GetShardIterator returns an iterator of type TRIM_HORIZON or LATEST.
func (c *Client) GetShardIterator(ctx context.Context, streamARN, shardID, iteratorType string) (string, error) {
	var output struct{ ShardIterator string }
	err := c.CallJSON(ctx, GetShardIterator, Object{"StreamArn": streamARN, "ShardId": shardID, "ShardIteratorType": iteratorType}, &output)
	return output.ShardIterator, err
}

// GetShardIteratorAt returns an iterator of type AT_SEQUENCE_NUMBER.
func (c *Client) GetShardIteratorAt(ctx context.Context, streamARN, shardID, sequenceNumber string) (string, error) {
	var output struct{ ShardIterator string }
	input := Object{"StreamArn": streamARN, "ShardId": shardID, "ShardIteratorType": "AT_SEQUENCE_NUMBER", "SequenceNumber": sequenceNumber}
	err := c.CallJSON(ctx, GetShardIterator, input, &output)
	return output.ShardIterator, err
}

// RecordPage describes a GetRecords response.
type RecordPage struct {
	RecordCount  int
	Size         int    // bytes of the response body
	NextIterator string // empty at the end of a closed shard
}

// GetRecords fetches one page and calls decodeRecord, which must consume one value, for each record.
func (c *Caller) GetRecords(ctx context.Context, iterator string, policy *RetryPolicy, decodeRecord func(*Decoder)) (RecordPage, error) {
	body, _, err := c.FetchRecords(ctx, iterator, policy)
	if err != nil {
		return RecordPage{}, err
	}
	return DecodeRecords(body, decodeRecord)
}

// FetchRecords returns the body of one page, which is valid until the next call. It finds
// the next iterator without parsing the records.
func (c *Caller) FetchRecords(ctx context.Context, iterator string, policy *RetryPolicy) (body []byte, nextIterator string, err error) {
	c.requestBody = Append(c.requestBody[:0], `{"ShardIterator":"`, iterator, `"}`)
	response, err := c.Call(ctx, Request{Operation: GetRecords, Body: c.requestBody, Policy: policy, KeepsConnection: true, AcceptsGzip: c.client.options.GzipRecords})
	if err != nil {
		return nil, "", err
	}
	const member = `"NextShardIterator":`
	if offset := bytes.LastIndex(response.Body, []byte(member)); offset >= 0 {
		nextIterator = string(NewDecoder(response.Body[offset+len(member):]).ReadString())
	}
	return response.Body, nextIterator, nil
}

// DecodeRecords is the part of GetRecords that follows FetchRecords.
func DecodeRecords(body []byte, decodeRecord func(*Decoder)) (RecordPage, error) {
	page := RecordPage{Size: len(body)}
	decoder := NewDecoder(body)
	for member := range decoder.Members() {
		switch string(member) {
		case "Records":
			for range decoder.Elements() {
				decodeRecord(decoder)
				page.RecordCount++
			}
		case "NextShardIterator":
			page.NextIterator = string(decoder.ReadString())
		default:
			decoder.SkipValue()
		}
	}
	return page, decoder.Err()
}
