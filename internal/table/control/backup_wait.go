package control

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

const (
	// A call waits for the backup for at most maxBackupWait. It keeps commitReserve, or half of its remaining time, for its commit.
	maxBackupWait      = 5 * time.Second
	commitReserve      = time.Second
	backupPollInterval = 50 * time.Millisecond
)

var errBackupBehind = &apierror.Error{
	Code: apierror.CodeUnavailable,
	Message: "The continuous backup has yet to save the writes before this call: it needs a snapshot, or is behind. " +
		"See `lamina status`, and retry. A restore or an export can name an earlier time instead.",
}

// waitBriefly returns when isReady is true, fails, or has taken too long. The caller then reports the state that it finds.
func (c *Controller) waitBriefly(ctx context.Context, isReady func(context.Context, *kv.Transaction) (bool, error)) {
	timeout := maxBackupWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining := time.Until(deadline)
		timeout = min(timeout, max(remaining/2, remaining-commitReserve))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		result, err := readSchema(ctx, c, func(transaction *kv.Transaction) (*bool, error) {
			result, err := isReady(ctx, transaction)
			return &result, err
		})
		if err != nil || *result || !wait.Sleep(ctx, backupPollInterval) {
			return
		}
	}
}

// sourceFinder returns the state that a call copies, or errBackupBehind until that is saved. It writes nothing.
type sourceFinder func(context.Context, *kv.Transaction, *firstAttempt) (restoreSource, error)

// changeFromSource is changeSchema for a call that copies a state of the backup. It waits for
// findSource before the commit, so that no call succeeds while its state is still open.
func changeFromSource[Response any](ctx context.Context, c *Controller, caller Caller, operation string, request any,
	findSource sourceFinder, body func(*kv.Transaction, restoreSource) (*Response, error),
) (*Response, error) {
	attempt, err := newFirstAttempt(caller, operation, request)
	if err != nil {
		return nil, err
	}
	var findError error
	isFound := false
	c.waitBriefly(ctx, func(ctx context.Context, transaction *kv.Transaction) (bool, error) {
		_, findError = findSource(ctx, transaction, attempt)
		isFound = findError == nil
		if errors.Is(findError, errBackupBehind) {
			return false, nil
		}
		return true, findError
	})
	if !isFound {
		attempt.saveVersion(ctx, c.config.Store)
	}
	// An error is left to changeSchema, which first looks for the result of an earlier attempt.
	response, err := changeSchema(ctx, c, caller, operation, request, func(transaction *kv.Transaction) (*Response, error) {
		var source restoreSource
		source, findError = findSource(ctx, transaction, attempt)
		if findError != nil {
			return nil, findError
		}
		return body(transaction, source)
	})
	// A client's retry gets OutcomeUnknown, and its user sees only that last error.
	if refusal, isRefusal := errors.AsType[*apierror.Error](err); isRefusal && refusal.Code == apierror.CodeOutcomeUnknown && errors.Is(findError, errBackupBehind) {
		return nil, apierror.Errorf(refusal.Code, "%s %s", refusal.Message, errBackupBehind.Message)
	}
	c.config.Backups.RequestPoll()
	return response, err
}
