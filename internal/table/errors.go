package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// ErrorCode is an error's name in the protocol.
type ErrorCode string

// Codes of errors that are the call's final answer.
const (
	CodeValidation          ErrorCode = "ValidationException"
	CodeResourceNotFound    ErrorCode = "ResourceNotFoundException"
	CodeResourceInUse       ErrorCode = "ResourceInUseException"
	CodeLimitExceeded       ErrorCode = "LimitExceededException"
	CodeConditionFailed     ErrorCode = "ConditionalCheckFailedException"
	CodeTransactionCanceled ErrorCode = "TransactionCanceledException"
	CodeTokenMismatch       ErrorCode = "IdempotentParameterMismatchException"
	CodeExpiredIterator     ErrorCode = "ExpiredIteratorException"
	CodeTrimmedData         ErrorCode = "TrimmedDataAccessException"
)

// Codes of errors after which the client should retry.
const (
	// CodeThrottling means overload; this attempt wrote nothing.
	CodeThrottling ErrorCode = "ThrottlingException"
	// CodeUnavailable means that the store is unreachable; this attempt wrote nothing.
	CodeUnavailable ErrorCode = "ServiceUnavailable"
	// CodeOutcomeUnknown means that the write may have committed, or may yet.
	CodeOutcomeUnknown ErrorCode = "OutcomeUnknown"
)

// Error is a failed call as the client sees it. Any other error from a Service
// is an internal fault, such as corrupt data.
type Error struct {
	Code    ErrorCode
	Message string
	// Item is the item that failed the condition, if the request asked for it.
	Item item.Item
	// Reasons has one element per action if Code is CodeTransactionCanceled.
	Reasons []CancellationReason
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Errorf returns an *Error with a formatted message.
func Errorf(code ErrorCode, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// ReasonCode is a cancellation reason's name in the protocol.
type ReasonCode string

// The cancellation reasons. Conflicts are retried, so they are never a reason.
const (
	ReasonNone            ReasonCode = "None"
	ReasonConditionFailed ReasonCode = "ConditionalCheckFailed"
	ReasonValidation      ReasonCode = "ValidationError"
)

// CancellationReason says how one action contributed to a cancellation.
type CancellationReason struct {
	Code    ReasonCode
	Message string    // Empty for ReasonNone.
	Item    item.Item // As Error.Item.
}

var errTableNotFound = &Error{Code: CodeResourceNotFound, Message: "Requested resource not found"}

// ConvertError turns the errors of lower layers that clients may see into an
// *Error. It returns nil and internal faults unchanged.
func ConvertError(err error) error {
	if err == nil {
		return nil
	}
	if validation, ok := errors.AsType[*item.ValidationError](err); ok {
		return &Error{Code: CodeValidation, Message: validation.Message}
	}
	if refusal, ok := errors.AsType[*schema.Error](err); ok {
		return &Error{Code: ErrorCode(refusal.Code), Message: refusal.Message}
	}
	stale, isStale := errors.AsType[*token.StaleError](err)
	switch {
	case isStale && errors.Is(err, kv.ErrUnknownOutcome):
		return Errorf(CodeOutcomeUnknown, "%s An earlier attempt may have been committed. Retry with the same token to get its result.", stale.Message)
	case isStale:
		return Errorf(CodeUnavailable, "%s This attempt wrote nothing.", stale.Message)
	case errors.Is(err, kv.ErrUnknownOutcome):
		return Errorf(CodeOutcomeUnknown, "The write may or may not have been committed. Retry with the same token to get its result.")
	case errors.Is(err, kv.ErrOverloaded):
		return Errorf(CodeThrottling, "The service is overloaded. This attempt wrote nothing.")
	case errors.Is(err, kv.ErrUnavailable), kv.IsAborted(err), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return Errorf(CodeUnavailable, "The store did not answer before the deadline. This attempt wrote nothing.")
	case errors.Is(err, catalog.ErrTableNotFound):
		return errTableNotFound
	case errors.Is(err, token.ErrMismatch):
		return Errorf(CodeTokenMismatch, "Specified idempotent token was used with different request parameters within the idempotency window")
	}
	return err
}
