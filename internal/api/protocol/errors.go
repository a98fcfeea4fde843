package protocol

import (
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
)

const (
	codeAccessDenied                     = apierror.CodeAccessDenied
	codeSerialization    table.ErrorCode = "SerializationException"
	codeUnknownOperation table.ErrorCode = "UnknownOperationException"
	codeUnknownPath      table.ErrorCode = "NotFoundException"
	codeRequestTooLarge  table.ErrorCode = "RequestEntityTooLargeException"
	codeRequestTimeout   table.ErrorCode = "RequestTimeoutException"
	codeInternal         table.ErrorCode = "InternalServerError"
)

// Errors with which a transport refuses a request; see EncodeError.
var (
	ErrRequestTooLarge = table.Errorf(codeRequestTooLarge, "The request body exceeds the limit of %d bytes", MaxRequestBytes)
	ErrRequestTimeout  = table.Errorf(codeRequestTimeout, "The request was not received within the transfer timeout")
	ErrUnknownPath     = table.Errorf(codeUnknownPath, "This server answers POST / (the DynamoDB protocol), GET / and GET /ready")
	ErrForeignHost     = table.Errorf(codeAccessDenied, "This node has no credentials file, so the Host header must be localhost or a loopback address")
)

// NewUnreadableRequestError reports a request whose framing or encoding is invalid.
func NewUnreadableRequestError(cause string) error {
	return unreadableRequestError(cause)
}

type unreadableRequestError string

func (e unreadableRequestError) Error() string { return "The request cannot be read: " + string(e) }

// RecoverPanic, when deferred, turns a panic into an internal error in *err.
func RecoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
	}
}

// unsupportedFeatures names the feature behind each DynamoDB operation that is
// not served, by a substring of the operation's name. The first match applies.
var unsupportedFeatures = []struct{ substring, feature string }{
	{"Bulk", "bulk loads; use ImportTable or BatchWriteItem"},
	{"Kinesis", "Kinesis destinations; read the table's stream"},
	{"ContributorInsights", "Contributor Insights"},
	{"ResourcePolicy", "resource policies; set rights in the credentials file"},
	{"GlobalTable", "global tables"},
	{"Replica", "global tables"},
	{"Vectors", "vector indexes"},
}

func newUnsupportedError(operationName string) error {
	for _, entry := range unsupportedFeatures {
		if strings.Contains(operationName, entry.substring) {
			return table.Errorf(codeUnknownOperation, "%.100s is not supported: Lamina has no %s", operationName, entry.feature)
		}
	}
	return table.Errorf(codeUnknownOperation, "Unknown operation %.100q: X-Amz-Target must be "+
		"DynamoDB_20120810.<operation> or DynamoDBStreams_20120810.<operation>", operationName)
}

const (
	serviceNamespace   = "com.amazonaws.dynamodb.v20120810"
	frameworkNamespace = "com.amazon.coral.service"
)

// errorFormat is how the protocol presents one error code.
type errorFormat struct {
	namespace  string
	status     int
	retryAfter time.Duration
}

// getErrorFormat asks for a second between retries of a 5xx error. Without it
// the Go and JavaScript SDKs use all their attempts in 0.3 s, within one failover.
func getErrorFormat(code table.ErrorCode) errorFormat {
	switch code {
	case table.CodeValidation:
		return errorFormat{"com.amazon.coral.validate", http.StatusBadRequest, 0}
	case table.CodeExpiredIterator:
		return errorFormat{"com.amazonaws.dynamodb.streams.v20120810", http.StatusBadRequest, 0}
	case table.CodeThrottling:
		return errorFormat{"com.amazon.coral.availability", http.StatusBadRequest, 100 * time.Millisecond}
	case table.CodeUnavailable:
		return errorFormat{serviceNamespace, http.StatusServiceUnavailable, time.Second}
	case table.CodeOutcomeUnknown, codeInternal:
		return errorFormat{serviceNamespace, http.StatusInternalServerError, time.Second}
	case codeRequestTooLarge:
		return errorFormat{frameworkNamespace, http.StatusRequestEntityTooLarge, 0}
	case codeRequestTimeout:
		return errorFormat{frameworkNamespace, http.StatusRequestTimeout, 0}
	case codeUnknownPath:
		return errorFormat{frameworkNamespace, http.StatusNotFound, 0}
	case codeAccessDenied, codeSerialization, codeUnknownOperation:
		return errorFormat{frameworkNamespace, http.StatusBadRequest, 0}
	}
	return errorFormat{serviceNamespace, http.StatusBadRequest, 0}
}

// failure is an error as the client sees it.
type failure struct {
	*table.Error
	errorFormat
	internalError     error
	isUnauthenticated bool
	isUnreadable      bool
}

func newFailure(code table.ErrorCode, message string) failure {
	return failure{Error: &table.Error{Code: code, Message: message}, errorFormat: getErrorFormat(code)}
}

func classifyError(err error) (result failure) {
	if refusal, ok := errors.AsType[*table.Error](table.ConvertError(err)); ok {
		return failure{Error: refusal, errorFormat: getErrorFormat(refusal.Code)}
	}
	if malformed, ok := errors.AsType[*item.SerializationError](err); ok {
		return newFailure(codeSerialization, malformed.Message)
	}
	if unreadable, ok := errors.AsType[unreadableRequestError](err); ok {
		result = newFailure(codeSerialization, unreadable.Error())
		result.isUnreadable = true
		return result
	}
	if refusal, ok := errors.AsType[*auth.Error](err); ok {
		result = newFailure(table.ErrorCode(refusal.Code), refusal.Message)
		result.namespace, result.isUnauthenticated = frameworkNamespace, true
		return result
	}
	result = newFailure(codeInternal, "Internal error; the node's log has the cause under this request id. "+
		"A write may or may not have been committed: retry with the same token.")
	result.internalError = err
	return result
}

// getEvent returns what f says about the attempt of a write.
func (f failure) getEvent() outcome.Event {
	switch {
	case f.Code == table.CodeOutcomeUnknown || f.Code == codeInternal:
		return outcome.NoReply
	// These precede the read of the token, and another attempt may not have met them: the
	// load, the network, the request's age, the access keys and their rights all change.
	case f.IsRetryable() || f.Code == codeRequestTimeout || f.isUnreadable || f.isUnauthenticated || f.Code == codeAccessDenied:
		return outcome.Stop
	default: // Every attempt gets this error, because it is recorded or follows from the request alone.
		return outcome.Answer
	}
}

// EncodeError returns the response to a request that ended with err, in a transport or
// in the Handler. It is the only exit for errors, so that the refusal of an SDK's retry
// never hides an earlier attempt. The response body is written over buffer.
func EncodeError(request *Request, err error, buffer []byte) Response {
	cause := classifyError(err)
	reported, state := cause, outcome.NewState(request.IsRetry)
	if request.isWrite() {
		state = outcome.Next(state, cause.getEvent())
	}
	if state.Phase == outcome.Unknown && cause.internalError == nil {
		reported = classifyError(state.ExplainError(cause.Error))
	}
	return Response{
		Status: reported.status, Body: appendFailure(buffer[:0], reported), ErrorCode: string(reported.Code), RetryAfter: reported.retryAfter,
		IsOutcomeUnknown: state.Phase == outcome.Unknown,
		IsThrottled:      cause.Code == table.CodeThrottling,
		IsDenied:         cause.isUnauthenticated || cause.Code == codeAccessDenied,
		InternalError:    cause.internalError,
	}
}

// measureFailureItems bounds the JSON of the items that err returns for its failed conditions.
func measureFailureItems(err error) (jsonSize int) {
	refusal, isRefusal := errors.AsType[*table.Error](err)
	if !isRefusal || (refusal.Item == nil && refusal.Reasons == nil) {
		return 0
	}
	for _, reason := range refusal.Reasons {
		jsonSize += reason.Item.MeasureJSON()
	}
	return min(jsonSize+refusal.Item.MeasureJSON(), MaxResponseBytes)
}

func appendFailure(dst []byte, f failure) []byte {
	dst = appendStringMember(append(dst, '{'), "__type", f.namespace+"#"+string(f.Code))
	messageName := "message" // Some SDK releases read only the service model's spelling.
	if f.Code == table.CodeTransactionCanceled || f.Code == table.CodeTokenMismatch {
		messageName = "Message"
	}
	dst = appendStringMember(dst, messageName, f.Message)
	dst = appendItemMember(dst, "Item", f.Item)
	if f.Reasons != nil {
		dst = append(appendMemberName(dst, "CancellationReasons"), '[')
		for _, reason := range f.Reasons {
			dst = appendReason(appendSeparator(dst), reason)
		}
		dst = append(dst, ']')
	}
	return append(dst, '}')
}
