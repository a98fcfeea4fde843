package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// ErrRefused means that a call was refused before it spent a cost. It matches kv.ErrOverloaded.
var ErrRefused = fmt.Errorf("admission: call refused: %w", kv.ErrOverloaded)

// maxWait bounds the wait of a bulk call, which may hold a read version meanwhile.
const maxWait = kv.TransactionLifetime / 2

// Caller identifies the sender of a call, and holds the operator's settings for it.
type Caller struct {
	// AccessKeyID must come from a bounded set, and stay valid after the call.
	AccessKeyID string
	Priority    Priority
	// MaxCallsPerSecond is a cluster-wide limit, or 0.
	MaxCallsPerSecond int
}

// Kind separates the small calls whose latencies are comparable.
type Kind uint8

// The latencies of KindOther calls are not observed.
const (
	KindRead Kind = iota
	KindWrite
	kindProbe
	KindOther
)

// Ticket is the account of one call, and its context. Its owner calls Start, Finish and
// Release in that order; only Release is required.
type Ticket struct {
	context.Context
	gate      *Gate
	caller    Caller
	startTime time.Time

	mutex sync.Mutex
	// spent is the cost so far. A bulk call has paid the pacer for reserved >= spent,
	// and holds heldBytes of the Gate's memory for it. heldBytes changes under both mutexes.
	spent, reserved, heldBytes int64
	class                      class
	isBulk, holdsSmallSlot     bool
	// isFinished makes later costs free: work that outlives a call has its own bounds.
	isFinished bool
	// maxDelay, unless it is 0, is the wait after which the call gets high priority.
	maxDelay time.Duration
	// isRateLimited is true if a rate limit refused the call.
	isRateLimited bool
	tables        []TableUse
	tableBuffer   [2]TableUse
}

type ticketKey struct{}

// Value implements context.Context.
func (t *Ticket) Value(key any) any {
	if key == (ticketKey{}) {
		return t
	}
	return t.Context.Value(key)
}

func findTicket(ctx context.Context) *Ticket {
	ticket, _ := ctx.Value(ticketKey{}).(*Ticket)
	return ticket
}

// Exempt returns a context whose costs are free. It is for work that serves several
// calls, which one call's wait must not delay.
func Exempt(ctx context.Context) context.Context { return context.WithValue(ctx, ticketKey{}, nil) }

// NewTicket returns the ticket of a call whose request is about to be received.
func (g *Gate) NewTicket(caller Caller) *Ticket {
	ticket := &Ticket{Context: context.Background(), gate: g, caller: caller}
	ticket.tables = ticket.tableBuffer[:0]
	return ticket
}

// Start admits an authenticated call, and makes t end with ctx. It precedes any use of t
// by another goroutine.
func (t *Ticket) Start(ctx context.Context, now time.Time) error {
	t.Context, t.startTime = ctx, now
	if limit := t.caller.MaxCallsPerSecond; limit > 0 {
		subject := limitSubject{Kind: limitKeyCalls, Name: t.caller.AccessKeyID}
		if err := t.checkLimit(subject, int64(limit)); err != nil {
			return err
		}
		t.gate.limits.charge(subject, 1)
	}
	switch {
	case t.isBulk:
		return nil
	case t.caller.Priority == PriorityLow:
		return Reserve(t, KeyReadCost)
	}
	t.holdsSmallSlot = t.gate.acquireSmallSlot()
	if !t.holdsSmallSlot {
		return ErrRefused
	}
	return nil
}

// Reserve announces that the call of ctx will Spend about cost more, so that it waits or is
// refused before it does part of that work. It does nothing if ctx has no Ticket.
func Reserve(ctx context.Context, cost int) error {
	ticket := findTicket(ctx)
	if ticket == nil {
		return nil
	}
	ticket.mutex.Lock()
	defer ticket.mutex.Unlock()
	return ticket.reserve(ticket.spent+int64(cost), ticket.spent)
}

// Spend adds a cost that is in use to the call of ctx, which may proceed if the result is nil.
// It does nothing if ctx has no Ticket.
func Spend(ctx context.Context, cost int) error {
	ticket := findTicket(ctx)
	if ticket == nil {
		return nil
	}
	ticket.mutex.Lock()
	defer ticket.mutex.Unlock()
	total := ticket.spent + int64(cost)
	if err := ticket.reserve(total, total); err != nil {
		return err
	}
	ticket.spent = total
	return nil
}

// Prepay is Spend for a cost that is not yet in use, so that a wait holds no memory for it.
func Prepay(ctx context.Context, cost int) error {
	if err := Reserve(ctx, cost); err != nil {
		return err
	}
	return Spend(ctx, cost)
}

// SkipPacing gives the call of ctx high priority, unless it has low priority. It is for
// work whose amount follows from that of the small calls, so that delaying it saves nothing.
func SkipPacing(ctx context.Context) {
	if ticket := findTicket(ctx); ticket != nil {
		ticket.mutex.Lock()
		defer ticket.mutex.Unlock()
		if ticket.caller.Priority == PriorityNormal {
			ticket.caller.Priority = PriorityHigh
		}
	}
}

// LimitDelay makes the call of ctx skip pacing once it has waited for maxDelay. It is for work
// that must keep up with the small calls in the long run.
func LimitDelay(ctx context.Context, maxDelay time.Duration) {
	if ticket := findTicket(ctx); ticket != nil {
		ticket.mutex.Lock()
		defer ticket.mutex.Unlock()
		ticket.maxDelay = maxDelay
	}
}

// reserve covers a total cost. A step waits only if it moves the call to a costlier class,
// and the call then gives up its reservation. Any other step that finds no memory is
// refused, because calls that wait while they hold memory could wait for each other.
func (t *Ticket) reserve(total, usedBytes int64) error {
	switch {
	case t.isFinished || total <= t.reserved:
		return nil
	case t.isBulk && t.class == classModerate && total > maxModerateCost:
		t.gate.settleReservation(t, 0)
		t.reserved = 0
	case t.isBulk:
		return t.gate.refuseUnless(t.gate.growReservation(t, total))
	case total <= SmallCallCost && t.caller.Priority != PriorityLow:
		return nil
	}
	t.releaseSmallSlot()
	timeout := maxWait
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	// Without the jitter, calls that arrived together would be refused and retried together for good.
	timeout -= time.Duration(rand.Float64() * float64(timeout) / 3)
	if t.maxDelay > 0 && t.maxDelay < timeout && t.caller.Priority == PriorityNormal {
		if t.gate.admitBulk(t, total, usedBytes, t.maxDelay) {
			return nil
		}
		t.caller.Priority, timeout = PriorityHigh, timeout-t.maxDelay
	}
	return t.gate.refuseUnless(t.gate.admitBulk(t, total, usedBytes, timeout))
}

func (t *Ticket) releaseSmallSlot() {
	if t.holdsSmallSlot {
		t.holdsSmallSlot = false
		t.gate.smallCallCount.Add(-1)
	}
}

// Finish records the call's outcome. From then on it holds only the memory of its
// response, which can no longer be refused.
func (t *Ticket) Finish(kind Kind, outcome Outcome, responseBytes int, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.holdsSmallSlot && kind != KindOther && !t.isRateLimited {
		latency := now.Sub(t.startTime)
		if outcome == OutcomeThrottled {
			latency = maxLatency // The store's refusal of a small call is the worst delay.
		}
		t.gate.latencies[kind].record(latency)
	}
	t.gate.usage.record(t.caller.AccessKeyID, t.tables, outcome, t.spent)
	t.finish(responseBytes)
}

func (t *Ticket) finish(retainedBytes int) {
	t.releaseSmallSlot()
	if retainedBytes <= SmallCallCost {
		retainedBytes = 0
	}
	if t.isBulk || t.heldBytes > 0 || retainedBytes > 0 {
		t.gate.settleReservation(t, int64(retainedBytes))
	}
	t.isFinished = true
}

// Release frees what the call still holds, once its response has been sent.
func (t *Ticket) Release() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finish(0)
}

// HoldsMemory reports whether other calls may be waiting for t's memory.
func (t *Ticket) HoldsMemory() bool {
	t.gate.mutex.Lock()
	defer t.gate.mutex.Unlock()
	return t.heldBytes > 0
}

// ListTables returns the tables that the call has used.
func (t *Ticket) ListTables() []TableUse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clip(t.tables)
}

type gateKey struct{}

// WithGate returns a context for background work, in which Pace waits at gate.
func WithGate(ctx context.Context, gate *Gate) context.Context {
	return context.WithValue(ctx, gateKey{}, gate)
}

// Pace waits until background work of the given cost has its turn, behind all calls.
// The work bounds its own memory. Pace fails only when ctx ends.
func Pace(ctx context.Context, cost int) error {
	gate, _ := ctx.Value(gateKey{}).(*Gate)
	for gate != nil && ctx.Err() == nil {
		ticket := gate.NewTicket(Caller{Priority: PriorityLow})
		ticket.Context = ctx
		err := Prepay(ticket, cost)
		ticket.Release()
		if err == nil {
			break
		}
		wait.Sleep(ctx, controlInterval) // The queue may have been full.
	}
	return ctx.Err()
}
