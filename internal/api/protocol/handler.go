// Package protocol turns the JSON calls of DynamoDB and DynamoDB Streams into
// calls on a table.Service. It decodes a call, makes the checks that need no
// table, enforces the caller's rights, and encodes the result or the error. It
// knows no transport and starts no goroutine.
package protocol

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/partiql"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

const (
	// MaxRequestBytes is the largest request body, before and after decompression.
	MaxRequestBytes = 16 << 20

	// AccountID is the account in every ARN.
	AccountID = "000000000000"

	maxIdempotencyKeyBytes = 255
)

// Request is one authenticated call.
type Request struct {
	Operation string // Such as "PutItem".
	Body      []byte // JSON; not used after Handle returns.
	Host      []byte // The address that the client called; not used after Handle returns.

	// AccessKeyID and Region may refer to a header buffer, and are not used after Handle returns.
	AccessKeyID string
	Region      string       // Of the signature; the region in ARNs.
	Rights      *auth.Rights // Nil allows nothing.

	IdempotencyKey string // The Idempotency-Key header.
	InvocationID   string // The amz-sdk-invocation-id header.
	IsRetry        bool   // The amz-sdk-request header has an attempt above 1.

	// TableNames is an output: Handle appends each table on which it checks a right.
	TableNames []string
	// Time is the X-Amz-Date of a write, or zero if it has none.
	Time time.Time
}

// Response is the answer to a Request.
type Response struct {
	Status     int
	Body       []byte
	ErrorCode  string        // Empty on success.
	RetryAfter time.Duration // Positive if the client should retry.
	// IsThrottled means that admission control refused the call, even if its code is
	// OutcomeUnknown. IsDenied means that its sender is unknown or lacks a right.
	IsThrottled, IsDenied bool

	// InternalError is the cause of an InternalServerError, for the log only.
	InternalError error
}

// Handler executes calls. It is safe for concurrent use.
type Handler struct {
	service     *table.Service
	expressions *expr.Cache
	statements  *partiql.Executor
}

// NewHandler returns a Handler that calls service.
func NewHandler(service *table.Service) *Handler {
	return &Handler{service: service, expressions: expr.NewCache(), statements: partiql.NewExecutor(service)}
}

// Handle executes request under ctx, which must have a deadline. The response
// body is written over buffer, which may be nil.
func (h *Handler) Handle(ctx context.Context, request *Request, buffer []byte) Response {
	body, err := h.executeCall(ctx, request, buffer[:0])
	if err != nil {
		return encodeFailure(classifyError(err), buffer[:0])
	}
	return Response{Status: http.StatusOK, Body: body}
}

func (h *Handler) executeCall(ctx context.Context, request *Request, dst []byte) ([]byte, error) {
	operation, isSupported := operations[request.Operation]
	if !isSupported {
		return nil, newUnsupportedError(request.Operation)
	}
	if length := len(request.IdempotencyKey); length > maxIdempotencyKeyBytes {
		return nil, item.ValidationErrorf("The Idempotency-Key header has %d bytes; the limit is %d", length, maxIdempotencyKeyBytes)
	}
	c := acquireCall(h, request)
	defer c.release()
	return operation.execute(c, ctx, dst)
}

type operation struct {
	// execute appends the response body to dst.
	execute func(c *call, ctx context.Context, dst []byte) ([]byte, error)
	isWrite bool
}

var operations = map[string]operation{
	"PutItem":            defineWrite(table.PutItem),
	"UpdateItem":         defineWrite(table.UpdateItem),
	"DeleteItem":         defineWrite(table.DeleteItem),
	"BatchWriteItem":     defineWrite(table.BatchWriteItem),
	"TransactWriteItems": defineWrite(table.TransactWriteItems),
	"GetItem":            {execute: (*call).getItem},
	"BatchGetItem":       {execute: (*call).batchGetItem},
	"TransactGetItems":   {execute: (*call).transactGetItems},
	"Query":              {execute: (*call).queryItems},
	"Scan":               {execute: (*call).scanItems},

	"ExecuteStatement":      {execute: (*call).executeStatement, isWrite: true},
	"BatchExecuteStatement": {execute: (*call).batchExecuteStatement, isWrite: true},
	"ExecuteTransaction":    {execute: (*call).executeTransaction, isWrite: true},

	"CreateTable":               defineSchemaCall((*table.Service).CreateTable, auth.Admin),
	"UpdateTable":               defineSchemaCall((*table.Service).UpdateTable, auth.Admin),
	"DeleteTable":               defineSchemaCall((*table.Service).DeleteTable, auth.Admin),
	"UpdateTimeToLive":          defineSchemaCall((*table.Service).UpdateTimeToLive, auth.Admin),
	"TagResource":               defineSchemaCall((*table.Service).TagResource, auth.Admin),
	"UntagResource":             defineSchemaCall((*table.Service).UntagResource, auth.Admin),
	"DescribeTable":             defineSchemaCall((*table.Service).DescribeTable, auth.Describe),
	"DescribeTimeToLive":        defineSchemaCall((*table.Service).DescribeTimeToLive, auth.Describe),
	"DescribeContinuousBackups": defineSchemaCall((*table.Service).DescribeContinuousBackups, auth.Describe),
	"ListTagsOfResource":        defineSchemaCall((*table.Service).ListTagsOfResource, auth.Describe),
	"ListTables":                {execute: (*call).listTables},
	"DescribeLimits":            {execute: (*call).describeLimits},
	"DescribeEndpoints":         {execute: (*call).describeEndpoints},

	"DescribeContributorInsights":         defineSchemaCall(describeContributorInsights, auth.Describe),
	"DescribeKinesisStreamingDestination": defineSchemaCall(describeKinesisDestinations, auth.Describe),
	"DescribeTableReplicaAutoScaling":     defineSchemaCall(describeReplicaAutoScaling, auth.Describe),
	"GetResourcePolicy":                   defineSchemaCall(getResourcePolicy, auth.Describe),
	"ListContributorInsights":             {execute: (*call).listContributorInsights},
	"DescribeGlobalTable":                 {execute: (*call).describeGlobalTable},
	"DescribeGlobalTableSettings":         {execute: (*call).describeGlobalTable},
	"DescribeBulkOperation":               {execute: (*call).describeBulkOperation},
	"ListGlobalTables":                    defineEmptyList("GlobalTables"),
	"ListBulkOperations":                  defineEmptyList("BulkOperationsSummaryList"),

	"UpdateContinuousBackups":   defineSchemaCall((*table.Service).UpdateContinuousBackups, auth.Admin),
	"CreateBackup":              defineSchemaCall((*table.Service).CreateBackup, auth.Admin),
	"DeleteBackup":              defineSchemaCall((*table.Service).DeleteBackup, auth.Admin),
	"DescribeBackup":            defineSchemaCall((*table.Service).DescribeBackup, auth.Describe),
	"DescribeExport":            defineSchemaCall((*table.Service).DescribeExport, auth.Describe),
	"RestoreTableToPointInTime": defineCopyCall((*table.Service).RestoreTableToPointInTime, getRecoveryTarget),
	"RestoreTableFromBackup":    defineCopyCall((*table.Service).RestoreTableFromBackup, getBackupTarget),
	"ExportTableToPointInTime":  defineCopyCall((*table.Service).ExportTableToPointInTime, (*schema.ExportTableRequest).ResolveTable),
	"ListBackups":               {execute: (*call).listBackups},
	"ListExports":               {execute: (*call).listExports},

	"ImportTable":    {execute: (*call).importTable, isWrite: true},
	"DescribeImport": defineSchemaCall((*table.Service).DescribeImport, auth.Describe),
	"ListImports":    {execute: (*call).listImports},

	"LookupToken": {execute: (*call).lookupToken},

	"ListStreams":      {execute: (*call).listStreams},
	"DescribeStream":   defineSchemaCall((*table.Service).DescribeStream, auth.Describe),
	"GetShardIterator": defineSchemaCall((*table.Service).GetShardIterator, auth.Read),
	"GetRecords":       {execute: (*call).getRecords},
}

// ListOperations returns the names of the supported operations.
func ListOperations() []string { return slices.Sorted(maps.Keys(operations)) }

// IsWrite reports whether the operation may change anything.
func (r *Request) IsWrite() bool { return operations[r.Operation].isWrite }

// ParseTarget returns the operation that an X-Amz-Target header names, or "" if
// the header belongs to another service.
func ParseTarget(target []byte) string {
	service, name, _ := bytes.Cut(target, []byte("."))
	if string(service) != "DynamoDB_20120810" && string(service) != "DynamoDBStreams_20120810" {
		return ""
	}
	return string(name)
}
