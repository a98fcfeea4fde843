package outcome

import (
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// Classify returns the event of an attempt that ended with err, which may be nil.
func Classify(err error) Event {
	_, isStale := errors.AsType[*token.StaleError](err)
	switch {
	case err == nil:
		return Answer
	case errors.Is(err, kv.ErrUnknownOutcome):
		return NoReply
	case kv.IsAborted(err):
		return Abort
	case !isStale && (errors.Is(err, kv.ErrOverloaded) || errors.Is(err, kv.ErrUnavailable)):
		return Refusal
	default:
		return Stop
	}
}

// ExplainError returns the error of a call that cause has ended. In the phase Unknown, no
// client error passes as it is, since each would claim that the call wrote nothing. An
// internal fault does: it must reach the log, and its response already says that the
// write may have committed.
func (s State) ExplainError(cause error) error {
	refusal, isClientError := errors.AsType[*apierror.Error](apierror.Convert(cause))
	switch {
	case s.Phase != Unknown || !isClientError || refusal.Code == apierror.CodeOutcomeUnknown:
		return cause
	case refusal.IsRetryable():
		return fmt.Errorf("%w: %w", kv.ErrUnknownOutcome, cause)
	default:
		return apierror.Errorf(apierror.CodeOutcomeUnknown, "An earlier attempt may have been committed. "+
			"Retry with the same token to get its result. This attempt was refused with %v", refusal)
	}
}
