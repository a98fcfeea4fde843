package admission

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/heartbeat"
	"github.com/beacon-ledger/lamina/internal/kv"
)

type limitKind string

const (
	limitKeyCalls   limitKind = "calls"
	limitReadUnits  limitKind = "read request units"
	limitWriteUnits limitKind = "write request units"
)

// limitSubject is what one rate limit applies to: an access key, a table or one of its indexes.
type limitSubject struct {
	Kind        limitKind
	Name, Index string
}

// LimitError means that a call was refused because of a configured rate. It matches kv.ErrOverloaded.
type LimitError struct {
	subject limitSubject
	limit   int64
}

func (e *LimitError) Error() string {
	owner := "Table " + e.subject.Name
	if e.subject.Kind == limitKeyCalls {
		owner = "Access key " + e.subject.Name
	} else if e.subject.Index != "" {
		owner = fmt.Sprintf("Index %s of table %s", e.subject.Index, e.subject.Name)
	}
	return fmt.Sprintf("%s exceeds its configured maximum of %d %s a second", owner, e.limit, e.subject.Kind)
}

// Is makes e match kv.ErrOverloaded.
func (e *LimitError) Is(target error) bool { return target == kv.ErrOverloaded }

// demand counts a subject's attempted calls and used units.
type demand struct{ Attempts, Units float64 }

// maxLimitDebt bounds what a burst of concurrent costly calls takes from later ones, as a duration of the limit.
const maxLimitDebt = time.Minute

// limiter is this node's token bucket for one subject. A call's units are known only after it
// has run, so it is admitted while balance is not negative, and may leave a debt.
type limiter struct {
	// id is the hash of the subject, which is the same on every node.
	id         uint64
	balance    float64
	refillTime time.Time
	// own and peers are the last reported rates. counted grows until the next report.
	own, peers, counted demand
}

// getRate returns this node's part of limit: what the others leave unused, or if that is
// less, the share that this node has of the attempts.
func (l *limiter) getRate(limit float64) float64 {
	attempts := max(l.own.Attempts, l.counted.Attempts, 1)
	return max(limit-l.peers.Units, limit*attempts/(attempts+l.peers.Attempts))
}

// limitSet holds a limiter for each subject that had a recent call.
type limitSet struct {
	mutex     sync.Mutex
	bySubject map[limitSubject]*limiter
}

func (s *limitSet) tryAdmit(subject limitSubject, limit int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.bySubject == nil {
		s.bySubject = map[limitSubject]*limiter{}
	}
	found := s.bySubject[subject]
	if found == nil {
		found = &limiter{id: xxh3.Hash(fmt.Appendf(nil, "%q", subject))}
		subject.Name, subject.Index = strings.Clone(subject.Name), strings.Clone(subject.Index)
		s.bySubject[subject] = found
	}
	found.counted.Attempts++
	now, rate := time.Now(), found.getRate(float64(limit))
	found.balance = max(found.balance, -float64(limit)*maxLimitDebt.Seconds())
	found.balance = min(found.balance+rate*now.Sub(found.refillTime).Seconds(), rate) // One second of burst.
	found.refillTime = now
	return found.balance > 0
}

func (s *limitSet) charge(subject limitSubject, units float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.bySubject[subject]; found != nil {
		found.balance -= units
		found.counted.Units += units
	}
}

// takeDemands returns the rates since its last call, elapsed ago, and forgets idle subjects.
func (s *limitSet) takeDemands(elapsed time.Duration) map[uint64]heartbeat.Demand {
	const idleTimeout = time.Minute
	demands := map[uint64]heartbeat.Demand{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for subject, found := range s.bySubject {
		found.own = demand{found.counted.Attempts / elapsed.Seconds(), found.counted.Units / elapsed.Seconds()}
		found.counted = demand{}
		if found.own.Attempts > 0 {
			demands[found.id] = heartbeat.Demand{Attempts: float32(found.own.Attempts), Units: float32(found.own.Units)}
		} else if time.Since(found.refillTime) > idleTimeout {
			delete(s.bySubject, subject)
		}
	}
	return demands
}

// hasAttempts reports whether takeDemands would return any.
func (s *limitSet) hasAttempts() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, found := range s.bySubject {
		if found.counted.Attempts > 0 {
			return true
		}
	}
	return false
}

func (s *limitSet) setPeerDemands(demands map[uint64]heartbeat.Demand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, found := range s.bySubject {
		found.peers = demand{float64(demands[found.id].Attempts), float64(demands[found.id].Units)}
	}
}

// CheckCallRate counts an authenticated call against the limit of its access key, and returns a *LimitError above it.
func (t *Ticket) CheckCallRate() error {
	if t.caller.MaxCallsPerSecond == 0 {
		return nil
	}
	subject := limitSubject{Kind: limitKeyCalls, Name: t.caller.AccessKeyID}
	if limit := int64(t.caller.MaxCallsPerSecond); !t.gate.limits.tryAdmit(subject, limit) {
		return &LimitError{subject, limit}
	}
	t.gate.limits.charge(subject, 1)
	return nil
}

// TableUse is a call's use of a table, or of one of its global indexes.
type TableUse struct {
	// Table and Index must stay valid after the call.
	Table, Index string
	IsWrite      bool
	// MaxUnitsPerSecond is the cluster-wide limit on that use, or 0.
	MaxUnitsPerSecond int64
	// IsAudited means that the use belongs in the audit log.
	IsAudited bool
}

func (u *TableUse) getSubject() limitSubject {
	if u.IsWrite {
		return limitSubject{limitWriteUnits, u.Table, u.Index}
	}
	return limitSubject{limitReadUnits, u.Table, u.Index}
}

// UseTable attributes the call of ctx to a table, and returns a *LimitError if that is above
// its limit. Repeating a use, as a later attempt of the call does, repeats the result.
func UseTable(ctx context.Context, use TableUse) error {
	ticket := findTicket(ctx)
	if ticket == nil {
		return nil
	}
	ticket.mutex.Lock()
	defer ticket.mutex.Unlock()
	if !slices.Contains(ticket.tables, use) {
		ticket.tables = append(ticket.tables, use)
		if use.MaxUnitsPerSecond != 0 && !ticket.gate.limits.tryAdmit(use.getSubject(), use.MaxUnitsPerSecond) {
			ticket.refusedTables = append(ticket.refusedTables, use)
		}
	}
	if slices.Contains(ticket.refusedTables, use) {
		return &LimitError{use.getSubject(), use.MaxUnitsPerSecond}
	}
	return nil
}

// IsTableRefused reports whether UseTable has refused the call of ctx a use of tableName.
func IsTableRefused(ctx context.Context, tableName string) bool {
	ticket := findTicket(ctx)
	if ticket == nil {
		return false
	}
	ticket.mutex.Lock()
	defer ticket.mutex.Unlock()
	return slices.ContainsFunc(ticket.refusedTables, func(use TableUse) bool { return use.Table == tableName })
}

// ChargeUnits counts the request units of a use against its limit.
func ChargeUnits(ctx context.Context, use TableUse, units float64) {
	if use.MaxUnitsPerSecond == 0 {
		return
	}
	if ticket := findTicket(ctx); ticket != nil {
		ticket.gate.limits.charge(use.getSubject(), units)
	}
}
