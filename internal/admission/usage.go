package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Outcome is the class of a call's answer.
type Outcome uint8

// OutcomeRejected covers the caller's errors, failed conditions included.
const (
	OutcomeSuccess Outcome = iota
	OutcomeRejected
	OutcomeThrottled
	OutcomeFailed
	outcomeCount
)

var outcomeLabels = [outcomeCount]string{"success", "rejected", "throttled", "failed"}

const (
	usageSweepInterval = 30 * time.Second
	// Beyond maxUsageNames tables or access keys, the others share otherName, which no real name equals.
	maxUsageNames = 1000
	otherName     = "(other)"
)

// usage counts the calls of one table or access key.
type usage struct {
	calls [outcomeCount]atomic.Int64
	cost  atomic.Int64
}

// usageMap is a bounded map from a name to its usage.
type usageMap struct {
	byName    sync.Map
	nameCount atomic.Int64
}

func (m *usageMap) record(name string, outcome Outcome, cost int64) {
	found, exists := m.byName.Load(name)
	if !exists {
		if m.nameCount.Load() >= maxUsageNames {
			name = otherName
		}
		found, exists = m.byName.LoadOrStore(name, new(usage))
		if !exists {
			m.nameCount.Add(1)
		}
	}
	found.(*usage).calls[outcome].Add(1)
	found.(*usage).cost.Add(cost)
}

func (m *usageMap) removeUnless(isKept func(name string) bool) {
	for name := range m.byName.Range {
		if name != otherName && !isKept(name.(string)) {
			m.byName.Delete(name)
			m.nameCount.Add(-1)
		}
	}
}

type usageSet struct{ tables, accessKeys usageMap }

// record counts a call for its access key and for each of its tables, which share its cost.
func (s *usageSet) record(accessKeyID string, uses []TableUse, outcome Outcome, cost int64) {
	s.accessKeys.record(accessKeyID, outcome, cost)
	names := make([]string, 0, 4)
	for _, use := range uses {
		if !slices.Contains(names, use.Table) {
			names = append(names, use.Table)
		}
	}
	for _, name := range names {
		s.tables.record(name, outcome, cost/int64(len(names)))
	}
}

func (s *usageSet) removeEnded(ctx context.Context, config *Config) {
	ctx, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
	defer cancel()
	if config.HasTable != nil {
		s.tables.removeUnless(func(name string) bool { return config.HasTable(ctx, name) })
	}
	if config.HasAccessKey != nil {
		s.accessKeys.removeUnless(config.HasAccessKey)
	}
}
