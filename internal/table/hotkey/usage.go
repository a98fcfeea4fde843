package hotkey

import (
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// This file is the owner's decision of which items belong to its queue.
//
// An item is *exclusive* while its recent uses in the queue would conflict as commit-time adds, and
// *busy* while its writes follow each other closely. Only an item that is both is assigned to the queue.
// Checks do not conflict with each other, so an item that calls only check connects no queues.
//
// Invariant: only a use of the *root*, the item whose hash is the queue's id, or a loss on a rare item (table.go)
// yields a new expiry. Every other item inherits the expiry of an item in the same call. So an assignment lasts only
// while calls connect its item to one of those, and merged queues separate again with no further decision.

const (
	// The hold duration is how long one use counts. It is holdRoundCount groups' durations, within these bounds.
	minHoldDuration time.Duration = 500 * time.Millisecond
	maxHoldDuration time.Duration = 2 * time.Second
	holdRoundCount  time.Duration = 4
	// busyWriteCount writes, each within the hold duration of the previous one, make an item busy. An item that
	// two queues share less often costs them only a wait for each other's reservations.
	busyWriteCount int = 4
	// exclusiveConflictCount conflicts of an item's adds, each within the hold duration of the previous one, make
	// it exclusive. One outside write causes up to two. If those sufficed, queues would keep each other exclusive.
	exclusiveConflictCount int = 6
	// A queue *escalates* after escalationConflictCount conflicts of adds on any busy items, each within
	// escalationRoundCount groups' durations of the previous one: all its items are then exclusive. Its groups
	// would otherwise abort at every outside write of one of them. That lasts for the hold duration, and for twice
	// as long, up to maxConflictPeriod, whenever such a conflict follows its end within two hold durations.
	// It is renewed while it prevents as many conflicts, and pauses once the queue has had only adds for the hold duration.
	escalationConflictCount int           = 3
	escalationRoundCount    time.Duration = 12
	// After a conflict, a queue expects another for holdRoundCount groups' durations. That time doubles, up
	// to maxConflictPeriod, whenever the next conflict follows its end within the hold duration.
	maxConflictPeriod time.Duration = 4 * time.Second
)

// Use is one action of a call on an item.
type Use struct {
	KeyHash uint64
	// IsAdd is true for a commit-time add that commutes with others.
	IsAdd bool
	// IsCheck is true for a ConditionCheck.
	IsCheck bool
}

type itemUsage struct {
	// lastOrdinaryUse is the time of the last use that was not an add.
	lastUse, lastOrdinaryUse time.Time
	// writeCount counts the queue's writes, and the outside writes that aborted its checks, until lastWrite.
	writeCount int
	lastWrite  time.Time
	// An assignment outlasts exclusiveUntil, because the groups in flight then would still abort outside adds.
	exclusiveUntil, assignableUntil time.Time
	addConflicts                    conflictSeries
	// publishedExpiry is that of the last assignment for the item's own queue's owner.
	publishedExpiry time.Time
}

// conflictSeries counts aborted groups, each of which started after the previous abort, at lastTime.
type conflictSeries struct {
	count    int
	lastTime time.Time
}

// recordConflict returns the count with a group that started at startTime, or 0 if that group does
// not count. A gap above maxGap starts a new series.
func (s *conflictSeries) recordConflict(startTime, now time.Time, maxGap time.Duration) (count int) {
	if startTime.Before(s.lastTime) {
		return 0
	}
	if now.Sub(s.lastTime) > maxGap {
		s.count = 0
	}
	s.count, s.lastTime = s.count+1, now
	return s.count
}

// Usage is the recent history of one queue on its owner. It is safe for concurrent use.
type Usage struct {
	queueID uint64

	mutex                       sync.Mutex
	items                       map[uint64]*itemUsage
	nextSweep                   time.Time
	groupDuration, holdDuration time.Duration
	// conflictPeriod is the duration of the latest period that ends at conflictPeriodEnd.
	conflictPeriod    time.Duration
	conflictPeriodEnd time.Time
	// addConflicts counts those of all busy items. The last escalation, of escalationPeriod, ends at escalationEnd.
	addConflicts     conflictSeries
	escalationPeriod time.Duration
	escalationEnd    time.Time
	// lastEscalationCause is the time of its conflict, or of a later use that was not an add.
	lastEscalationCause time.Time
	pauseEnd            time.Time
	// publishedTableExpiry is that of the last assignment of a table that was sent to another node.
	publishedTableExpiry time.Time
}

// RecordUses records the actions of one call. isRepeated is true if it has recorded them before.
func (u *Usage) RecordUses(uses []Use, isRepeated bool, now time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	oldest := now.Add(-u.holdDuration)
	if now.After(u.nextSweep) {
		u.items = retainEntries(u.items, func(item *itemUsage) bool { return item.lastUse.After(oldest) })
		u.nextSweep = now.Add(u.holdDuration)
	}
	for _, use := range uses {
		item := u.items[use.KeyHash]
		if item == nil {
			item = new(itemUsage)
			u.items[use.KeyHash] = item
		}
		if item.lastWrite.Before(oldest) {
			item.writeCount = 0
		}
		if !use.IsAdd {
			u.recordOrdinaryUse(item, now)
		}
		if !use.IsAdd || u.isEscalated(now) {
			u.markExclusive(item, now)
		}
		if !use.IsCheck {
			item.lastWrite = now
			if !isRepeated {
				item.writeCount++
			}
		}
		item.lastUse = now
	}
}

// recordOrdinaryUse records a use that is not an add. If only the escalation made the item exclusive, that
// use would otherwise have aborted a group. So it counts as such a conflict, and the escalation lasts while it is needed.
func (u *Usage) recordOrdinaryUse(item *itemUsage, now time.Time) {
	wasAdditive := item.writeCount >= busyWriteCount && now.Sub(item.lastOrdinaryUse) > u.holdDuration/2
	if wasAdditive && u.isEscalated(now) &&
		u.addConflicts.recordConflict(now, now, escalationRoundCount*u.groupDuration) >= escalationConflictCount {
		u.escalationEnd = now.Add(max(u.escalationPeriod, u.escalationEnd.Sub(now)))
	}
	item.lastOrdinaryUse, u.lastEscalationCause = now, now
}

func (u *Usage) isEscalated(now time.Time) bool {
	return now.Before(u.escalationEnd) && now.Sub(u.lastEscalationCause) < u.holdDuration
}

func (u *Usage) markExclusive(item *itemUsage, now time.Time) {
	item.exclusiveUntil, item.assignableUntil = now.Add(u.holdDuration/2), now.Add(u.holdDuration)
}

// RecordAddConflict records that an add of the item aborted a group that started at startTime.
func (u *Usage) RecordAddConflict(keyHash uint64, startTime time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	item, now := u.items[keyHash], time.Now()
	if item == nil {
		return
	}
	if item.addConflicts.recordConflict(startTime, now, u.holdDuration) >= exclusiveConflictCount {
		u.markExclusive(item, now)
	}
	sinceEnd := now.Sub(u.escalationEnd)
	if item.writeCount < busyWriteCount || u.isEscalated(now) {
		return
	}
	switch count := u.addConflicts.recordConflict(startTime, now, escalationRoundCount*u.groupDuration); {
	case count > 0 && sinceEnd < 2*u.holdDuration:
		u.escalationPeriod = min(2*u.escalationPeriod, maxConflictPeriod)
	case count >= escalationConflictCount:
		u.escalationPeriod = u.holdDuration
	default:
		return
	}
	u.escalationEnd, u.lastEscalationCause = now.Add(u.escalationPeriod), now
}

// RecordReadConflict records that an outside write aborted a group that started at startTime, and only read the item.
func (u *Usage) RecordReadConflict(keyHash uint64, startTime time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if item := u.items[keyHash]; item != nil && !startTime.Before(item.lastWrite) {
		item.writeCount++
		item.lastWrite = time.Now()
	}
}

// MarkExclusive records that the item's content rules out adds, or that another queue has it.
func (u *Usage) MarkExclusive(keyHash uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if item := u.items[keyHash]; item != nil {
		u.markExclusive(item, time.Now())
	}
}

// ClassifyItem reports whether the item is exclusive, and whether it is busy.
func (u *Usage) ClassifyItem(keyHash uint64, now time.Time) (isExclusive, isBusy bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	item := u.items[keyHash]
	return item == nil || item.exclusiveUntil.After(now), item != nil && item.writeCount >= busyWriteCount
}

// RecordGroup records the duration of a group.
func (u *Usage) RecordGroup(duration time.Duration) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.groupDuration = duration
	u.holdDuration = min(max(holdRoundCount*duration, minHoldDuration), maxHoldDuration)
}

// RecordConflict records that keyHashes aborted a group or blocked its reservation. Their
// assignments are published again, which finds any other queue that has them.
func (u *Usage) RecordConflict(keyHashes []uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	switch sinceEnd := now.Sub(u.conflictPeriodEnd); {
	case sinceEnd > u.holdDuration:
		u.conflictPeriod = holdRoundCount * u.groupDuration
	case sinceEnd > 0:
		u.conflictPeriod = min(2*u.conflictPeriod, maxConflictPeriod)
	}
	u.conflictPeriodEnd = now.Add(u.conflictPeriod)
	for _, keyHash := range keyHashes {
		if item := u.items[keyHash]; item != nil {
			item.publishedExpiry = time.Time{}
		}
	}
}

// HasRecentConflict reports whether the next group is likely to meet an outside write.
func (u *Usage) HasRecentConflict() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return time.Until(u.conflictPeriodEnd) > 0
}

// Pause asks the queue to start no group for duration, even if it is empty between its calls.
func (u *Usage) Pause(duration time.Duration) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.pauseEnd = time.Now().Add(duration)
}

// GetPauseEnd returns the end of the last Pause.
func (u *Usage) GetPauseEnd() time.Time {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.pauseEnd
}

// AssignItems assigns the busy, exclusive items of a recorded call to the queue, in directory. known is
// the result of directory.ListAssignments for them. It appends to unpublished the assignments that
// the owners of those items' own queues need, since a node with no assignment sends its calls there.
//
// The items of a losing call need not be busy: queues that abort each other commit too little for that.
func (u *Usage) AssignItems(
	unpublished []ItemAssignment, directory *Directory, uses []Use, known []ItemAssignment,
	isLosing bool, version kv.Version, now time.Time,
) []ItemAssignment {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	findAssignable := func(keyHash uint64) *itemUsage {
		item := u.items[keyHash]
		if item == nil || !item.assignableUntil.After(now) {
			return nil
		}
		if item.writeCount >= busyWriteCount || (isLosing && now.Sub(item.lastWrite) < u.holdDuration) {
			return item
		}
		return nil
	}
	source := Assignment{QueueID: u.queueID, StartVersion: version}
	if len(known) > 0 {
		source = known[0].Assignment
	}
	if root := findAssignable(u.queueID); root != nil && slices.ContainsFunc(uses, u.isRoot) {
		source.Expiry = root.assignableUntil
	}
	if source.QueueID != u.queueID || !source.Expiry.After(now) {
		return unpublished
	}
	assigned := make([]ItemAssignment, 0, 8)
	for _, use := range uses {
		item := findAssignable(use.KeyHash)
		if item == nil {
			continue
		}
		assignment := ItemAssignment{use.KeyHash, source}
		if item.assignableUntil.Before(source.Expiry) {
			assignment.Expiry = item.assignableUntil
		}
		if !slices.Contains(known, assignment) { // Most calls of a group then need no write lock of directory.
			assigned = append(assigned, assignment)
		}
		if !u.isRoot(use) && assignment.Expiry.Sub(item.publishedExpiry) > u.holdDuration/4 {
			unpublished, item.publishedExpiry = append(unpublished, assignment), assignment.Expiry
		}
	}
	directory.MergeAssignments(assigned...)
	return unpublished
}

func (u *Usage) isRoot(use Use) bool { return use.KeyHash == u.queueID }

// UsageSet keeps the Usage of a node's queues while they are empty. The zero UsageSet is ready to use.
// It is safe for concurrent use.
type UsageSet struct {
	mutex     sync.Mutex
	usages    map[uint64]*Usage
	nextSweep time.Time
}

// GetUsage returns the Usage of a queue.
func (s *UsageSet) GetUsage(queueID uint64) *Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if now.After(s.nextSweep) {
		s.usages = retainEntries(s.usages, func(u *Usage) bool { return u.isRecent(now) })
		s.nextSweep = now.Add(maxHoldDuration)
	}
	if s.usages[queueID] == nil {
		s.usages[queueID] = &Usage{queueID: queueID, holdDuration: minHoldDuration}
	}
	return s.usages[queueID]
}

// isRecent is true for at least the hold duration after a use.
func (u *Usage) isRecent(now time.Time) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return now.Sub(u.nextSweep) < u.holdDuration
}
