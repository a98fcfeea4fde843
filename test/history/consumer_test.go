package history

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
)

// scriptedTransport answers each operation with its next response body, or with an error after the last.
type scriptedTransport map[string][]string

func (s scriptedTransport) Send(_ context.Context, _ int, request Request) (Response, error) {
	bodies := s[request.Operation]
	if len(bodies) == 0 {
		return Response{Status: http.StatusBadRequest, Body: []byte(`{"__type":"UnexpectedCall"}`)}, nil
	}
	s[request.Operation] = bodies[1:]
	return Response{Status: http.StatusOK, Body: []byte(bodies[0])}, nil
}

func TestConsumerReadsShardCreatedAfterTheLastWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := &Run{recorder: recorder{ctx: t.Context(), nodeCount: 1, transport: scriptedTransport{
			"DescribeStream": {
				`{"StreamDescription":{"Shards":[{"ShardId":"parent"}]}}`,
				`{"StreamDescription":{"Shards":[{"ShardId":"child","ParentShardId":"parent"}]}}`,
			},
			"GetShardIterator": {`{"ShardIterator":"parent"}`, `{"ShardIterator":"child"}`},
			"GetRecords": {
				`{"Records":[]}`,
				`{"Records":[{"dynamodb":{"SequenceNumber":"1"}}],"NextShardIterator":"child"}`,
				`{"Records":[],"NextShardIterator":"child"}`,
			},
		}}}
		run.isQuiescent.Store(true)
		if err := (&consumer{run: run, name: finalConsumer, table: accountsTable}).readStream(); err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(run.attempts, func(attempt *Attempt) bool { return len(attempt.Records) == 1 }) {
			t.Error("the history lacks the spurious record of the child shard")
		}
	})
}
