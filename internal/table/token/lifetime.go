package token

import (
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Invariant: no attempt commits once the record of another attempt of its call could
// have expired, wherever it waited.
//
// A node cannot measure that wait: a request may sit in a socket or a proxy, and a
// frozen machine's clocks stop. So Admit uses only the request's date and the times
// of a read version. Let attempt B commit, and let A be any other attempt:
//
//   - A was sent at most Window + MaxCallDuration after B was.
//   - A's first read version is at most maxRequestAge after A's date, and that date
//     is at most maxRequestAge ahead of the store's clock.
//   - Each later read version of A is at most maxExecutionTime after the first.
//   - B's bucket is that of its read version, at most kv.TransactionLifetime before its commit.
//
// So A reads less than BucketSpan after B did, and its lookup covers B's bucket. The
// store does the rest: it refuses a commit whose read version is older than
// kv.TransactionLifetime, and the conflict key aborts A if B commits after A's read.
const (
	// Window is how long after a call's end a retry is guaranteed to replay.
	Window = 10 * time.Minute
	// MaxCallDuration bounds the deadline of a call that has a token.
	MaxCallDuration = 30 * time.Second
	// MaxClockSkew is how far a request's date may be from an API node's clock.
	MaxClockSkew = 15 * time.Minute

	// maxRequestAge exceeds MaxClockSkew, so that a client with a wrong clock gets the
	// API node's error, from which an SDK corrects its clock.
	maxRequestAge    = MaxClockSkew + 30*time.Second
	maxExecutionTime = MaxCallDuration + kv.TransactionLifetime
	// clockMargin covers clock rates, small clock steps and the date's rounding.
	clockMargin = time.Minute
	// maxSlew is what wall time loses on store time during a bucket after a step back of the store's clock.
	// A clock that runs slowly can cost more, which retention.go covers.
	maxSlew = BucketSpan / kv.MaxWallTimeSlewDivisor

	// BucketSpan is the store time that one time bucket covers. It is part of the
	// stored format, and must not be derived from the constants above.
	BucketSpan = 44 * time.Minute
	// MaxLifetime is the store time after which no lookup finds a record, unless its bucket is retained; see retention.go.
	MaxLifetime = 2 * BucketSpan
)

// This does not compile if BucketSpan is too short for the invariant.
const _ = uint64(BucketSpan - (Window + MaxCallDuration + 2*maxRequestAge + maxExecutionTime + kv.TransactionLifetime +
	clockMargin + maxSlew))

// StaleError means that an attempt must not run, because the record of another
// attempt may have expired. It matches kv.ErrUnavailable.
type StaleError struct {
	// Message is for the client.
	Message string
}

func (e *StaleError) Error() string { return "token: " + e.Message }

// Is makes e match kv.ErrUnavailable.
func (e *StaleError) Is(target error) bool { return target == kv.ErrUnavailable }

var errUndated = item.ValidationErrorf("A write with an idempotency token needs an X-Amz-Date header with the current UTC time, as YYYYMMDDTHHMMSSZ. " +
	"Without it, a delayed attempt could apply after its token has expired")

// Admit returns an error if no attempt may read at the given version. The first success fixes
// the call's deadline in store time. A generated token has no other attempt in the network,
// so it needs no date.
func (t *Token) Admit(at kv.ReadVersion) error {
	if t.isUndated && (t.Source == SourceExplicit || t.Source == SourceInvocation) {
		return errUndated
	}
	if t.deadline == 0 {
		now := getLatestWallTime(at)
		if !t.requestTime.IsZero() && now.Sub(t.requestTime).Abs() > maxRequestAge {
			return newDateError(t.requestTime, now)
		}
		t.deadline = at.StoreTime + maxExecutionTime
	}
	if at.StoreTime > t.deadline {
		return &StaleError{fmt.Sprintf("The write was still waiting %v after it started.", maxExecutionTime)}
	}
	return nil
}

func newDateError(requestTime, now time.Time) error {
	message := fmt.Sprintf("The request's X-Amz-Date, %s, is more than %.0f minutes from the store's clock, %s. "+
		"The request was delayed, or a clock is wrong.",
		requestTime.UTC().Format(time.RFC3339), MaxClockSkew.Minutes(), now.UTC().Format(time.RFC3339))
	if now.After(requestTime) {
		message += " If the built-in store's clock is ahead, correct its nodes' clocks and run `lamina clock reset`."
	}
	return &StaleError{message}
}

// getLatestWallTime ignores the earliest clock, which may be that of a machine that has stopped, or was frozen.
func getLatestWallTime(at kv.ReadVersion) time.Time { return at.WallTime.Add(at.WallTimeLag) }
