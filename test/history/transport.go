package history

import "context"

// Request is one attempt of a DynamoDB or DynamoDB Streams call.
type Request struct {
	Operation string // such as "PutItem"
	Body      []byte // JSON; shared between attempts, so it must not be modified
	// IdempotencyKey and InvocationID are the headers Idempotency-Key and
	// amz-sdk-invocation-id. Either may be empty.
	IdempotencyKey string
	InvocationID   string
	// IsWrite means that the call changes items.
	IsWrite bool
	// IsRetry means that an earlier attempt of the call was sent.
	IsRetry bool
}

// Response is an API node's answer.
type Response struct {
	Status        int
	Body          []byte
	HasRetryAfter bool // the header x-amz-retry-after is present
}

// Transport delivers requests to API nodes. Send is called concurrently and
// must return when ctx ends. An error means that no response arrived.
type Transport interface {
	Send(ctx context.Context, nodeIndex int, request Request) (Response, error)
}
