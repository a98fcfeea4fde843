// Package apierror defines the one type of error that a client sees, and its codes.
package apierror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// Code is an error's name in the protocol.
type Code string

// Codes of errors that are the call's final answer.
const (
	CodeValidation          Code = "ValidationException"
	CodeResourceNotFound    Code = "ResourceNotFoundException"
	CodeTableNotFound       Code = "TableNotFoundException"
	CodeAccessDenied        Code = "AccessDeniedException"
	CodeResourceInUse       Code = "ResourceInUseException"
	CodeLimitExceeded       Code = "LimitExceededException"
	CodeConditionFailed     Code = "ConditionalCheckFailedException"
	CodeTransactionCanceled Code = "TransactionCanceledException"
	CodeTokenMismatch       Code = "IdempotentParameterMismatchException"
	CodeTableReplaced       Code = "TableReplacedException"
	CodeExpiredIterator     Code = "ExpiredIteratorException"
	CodeTrimmedData         Code = "TrimmedDataAccessException"
)

// Codes of errors after which the client should retry.
const (
	// CodeThrottling means overload; this attempt wrote nothing.
	CodeThrottling Code = "ThrottlingException"
	// CodeUnavailable means that the store is unreachable; this attempt wrote nothing.
	CodeUnavailable Code = "ServiceUnavailable"
	// CodeOutcomeUnknown means that the write may have committed, or may yet.
	CodeOutcomeUnknown Code = "OutcomeUnknown"
)

// Error is a failed call as the client sees it. Any other error from the table layer
// is an internal fault, such as corrupt data.
type Error struct {
	Code    Code
	Message string
	// Item is the item that failed the condition, if the request asked for it.
	Item item.Item
	// Reasons has one element per action if Code is CodeTransactionCanceled.
	Reasons []CancellationReason
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// IsRetryable reports whether the client should send the call again.
func (e *Error) IsRetryable() bool {
	return e.Code == CodeThrottling || e.Code == CodeUnavailable || e.Code == CodeOutcomeUnknown
}

// Errorf returns an *Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// ReasonCode is a cancellation reason's name in the protocol.
type ReasonCode string

// The cancellation reasons. Conflicts are retried, so they are never a reason.
const (
	ReasonNone             ReasonCode = "None"
	ReasonConditionFailed  ReasonCode = "ConditionalCheckFailed"
	ReasonValidation       ReasonCode = "ValidationError"
	ReasonResourceNotFound ReasonCode = "ResourceNotFound"
)

// CancellationReason says how one action contributed to a cancellation.
type CancellationReason struct {
	Code    ReasonCode
	Message string    // Empty for ReasonNone.
	Item    item.Item // As Error.Item.
}

// ErrTableNotFound is the error of an item call on a missing table.
var ErrTableNotFound = &Error{Code: CodeResourceNotFound, Message: "Requested resource not found"}

// Convert turns the errors of lower layers that clients may see into an
// *Error. It returns nil and internal faults unchanged.
func Convert(err error) error {
	if err == nil {
		return nil
	}
	if validation, ok := errors.AsType[*item.ValidationError](err); ok {
		return &Error{Code: CodeValidation, Message: validation.Message}
	}
	limit, isAboveLimit := errors.AsType[*admission.LimitError](err)
	stale, isStale := errors.AsType[*token.StaleError](err)
	switch {
	case isStale && errors.Is(err, kv.ErrUnknownOutcome):
		return Errorf(CodeOutcomeUnknown, "%s An earlier attempt may have been committed. Retry with the same token to get its result.", stale.Message)
	case isStale:
		return Errorf(CodeUnavailable, "%s This attempt wrote nothing.", stale.Message)
	case errors.Is(err, kv.ErrUnknownOutcome):
		return Errorf(CodeOutcomeUnknown, "The write may or may not have been committed. Retry with the same token to get its result.")
	case isAboveLimit:
		return Errorf(CodeThrottling, "%v. This attempt wrote nothing.", limit)
	case errors.Is(err, kv.ErrOverloaded):
		return Errorf(CodeThrottling, "The service is overloaded. This attempt wrote nothing.")
	case errors.Is(err, kv.ErrUnavailable), kv.IsAborted(err), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return Errorf(CodeUnavailable, "The store did not answer before the deadline. This attempt wrote nothing.")
	case errors.Is(err, catalog.ErrTableNotFound):
		return ErrTableNotFound
	case errors.Is(err, token.ErrMismatch):
		return Errorf(CodeTokenMismatch, "Specified idempotent token was used with different request parameters within the idempotency window")
	}
	return err
}

// NewCancellation returns the error of a transaction, given one reason per action.
func NewCancellation(reasons []CancellationReason) error {
	codes := make([]string, len(reasons))
	for i := range reasons {
		reasons[i].Code = cmp.Or(reasons[i].Code, ReasonNone)
		codes[i] = string(reasons[i].Code)
	}
	return &Error{
		Code:    CodeTransactionCanceled,
		Message: "Transaction cancelled, please refer cancellation reasons for specific reasons [" + strings.Join(codes, ", ") + "]",
		Reasons: reasons,
	}
}
