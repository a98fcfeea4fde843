package bench

import (
	"fmt"
	"sync"
)

// Check names a correctness check.
type Check string

// The checks; docs/develop/benchmark.md describes them.
const (
	CheckResponse       Check = "valid-response"
	CheckDuplicate      Check = "duplicate-result"
	CheckReadAfterWrite Check = "read-after-write"
	CheckMoneyConserved Check = "money-conserved"
	CheckAppliedOnce    Check = "applied-once"
	CheckDeclined       Check = "declined-not-applied"
	CheckIndex          Check = "index-equals-table"
	CheckStreamChain    Check = "stream-chain"
	CheckRunningBalance Check = "running-balance"
)

const maxExamplesPerCheck = 5

// Violations holds the failures of one check.
type Violations struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

// violationLog counts violations and keeps the first few of each check. It is safe for concurrent use.
type violationLog struct {
	mutex   sync.Mutex
	byCheck map[Check]Violations
}

func (l *violationLog) addViolation(check Check, format string, arguments ...any) {
	l.merge(check, Violations{1, []string{fmt.Sprintf(format, arguments...)}})
}

func (l *violationLog) merge(check Check, added Violations) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byCheck == nil {
		l.byCheck = map[Check]Violations{}
	}
	previous := l.byCheck[check]
	examples := append(previous.Examples, added.Examples...)
	l.byCheck[check] = Violations{previous.Count + added.Count, examples[:min(len(examples), maxExamplesPerCheck)]}
}
