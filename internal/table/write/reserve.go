package write

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/bind"
)

// This file reserves the keys of a queue's calls before a group reads them, so that no outside write
// aborts the group. That takes a round trip, so a queue does it only after a recent conflict.
//
// All requests of a queue use ascending ids of one reservation series, so a group's commit ends the
// reservations of all its members. Each new id is the youngest, and takes no key from another writer.
// A starving or overdue member keeps the id from changing, which then becomes the oldest.
//
// A reservation expires, so a queue with a backlog reserves only for its next few groups. A group's commit
// ends no reservation of a waiting member, unless it is starving: the waiting members then reserve again.

const (
	// A member is starving after this many aborted groups.
	starvingConflictCount int = 2
	// A member is losing if it is starving, or after this many blocked reservations.
	// One reservation of another queue lasts for several requests.
	losingBlockedCount int = 4
	// A losing member is overdue if it is still blocked this long after its first loss. Until then it only
	// waits, or moves to the holder's queue: to take a key aborts the holder's group and all its successors.
	maxBlockedDuration time.Duration = 100 * time.Millisecond
)

// reserver is the state of a dispatcher's reservations.
type reserver struct {
	// unreserved holds, in order of arrival, the members that may need a reservation.
	unreserved []*member
	// requests holds, oldest first, the reservation requests that have not been collected.
	requests []*reservationRequest
	// lastID is the newest id that was sent to the store.
	lastID uint64
	// mayHoldKeys is true unless a commit has followed every request and every abort.
	mayHoldKeys bool
	// overdue, unless nil, is the member for which requests repeat lastID, and commits do not end it.
	overdue *member
}

type reservationRequest struct {
	id      uint64
	members []*member
	// done is closed when blockedHashes holds the KeyHash of each key that another writer has reserved.
	done          chan struct{}
	blockedHashes []uint64
}

// newReservationID returns an id of the series of a queue on this node.
func (w *Writer) newReservationID(queueID uint64) uint64 {
	return kv.GetReservationID((w.reservationSalt^queueID)|1, rand.Uint32())
}

func (m *member) isStarving() bool { return m.conflictCount >= starvingConflictCount }

// isOverdue applies to a member that has just been blocked.
func (m *member) isOverdue() bool {
	return m.isStarving() || (m.isLosing() && time.Since(m.firstLossTime) >= maxBlockedDuration)
}

func (m *member) isLosing() bool {
	return m.conflictCount >= starvingConflictCount || m.blockedCount >= losingBlockedCount
}

// hasStarvingRequest is false while a member is overdue. Two queues that started no group
// then would keep their older reservations, and could block each other until those expire.
func (d *dispatcher) hasStarvingRequest() bool {
	return d.overdue == nil && slices.ContainsFunc(d.requests, func(r *reservationRequest) bool { return r.members[0].isStarving() })
}

func (d *dispatcher) hasStarvingMember() bool {
	return d.hasStarvingRequest() || (len(d.waiting) > 0 && d.waiting[0].isStarving()) ||
		slices.ContainsFunc(d.inFlight, func(g *group) bool { return g.isStarving })
}

// getGroupReservationID returns the id for the commit of a group that starts now, and whether
// that commit ends every reservation of the queue.
func (d *dispatcher) getGroupReservationID(isStarving bool) (id uint64, endsAll bool) {
	if isStarving {
		return d.lastID, len(d.requests) == 0
	}
	var oldestID uint64
	if len(d.requests) > 0 {
		oldestID = d.requests[0].id
	} else if d.overdue != nil {
		oldestID = d.lastID
	}
	for _, m := range d.waiting {
		if m.reservationID != 0 && (oldestID == 0 || d.lastID-m.reservationID > d.lastID-oldestID) { // Ids wrap around.
			oldestID = m.reservationID
		}
	}
	if oldestID != 0 {
		return kv.GetPreviousReservationID(oldestID), false
	}
	return kv.GetNextReservationID(d.lastID), true
}

// canReserve is false while the answers to a few requests are missing, or more members wait than the next group takes.
func (d *dispatcher) canReserve() bool {
	hasBacklog := len(d.waiting) >= max(overlappingGroupSize, d.getMinGroupSize(true)) &&
		d.countGroupMembers(d.waiting) < len(d.waiting)
	return len(d.requests) < maxCommitsInFlight && !hasBacklog
}

// reserveKeys takes members from d.unreserved. Those that need no reservation can run at once.
func (d *dispatcher) reserveKeys() {
	w := d.writer
	// The abort of a lone call reserves its keys in the same time.
	isStarving := d.hasStarvingMember() || d.unreserved[0].isStarving()
	expectsConflict := isStarving || d.usage.HasRecentConflict()
	if !w.capabilities.Reservations || !expectsConflict || w.queues.countMembers(d.queue) == 1 {
		d.addWaitingMembers(d.unreserved)
		d.unreserved = nil
		return
	}
	members := slices.Clone(d.unreserved[:d.countGroupMembers(d.unreserved)])
	d.unreserved = slices.Delete(d.unreserved, 0, len(members))
	ctx, cancel := context.WithTimeout(d.queue.ctx, kv.TransactionLifetime)
	commit := d.buildReservation(ctx, members)
	if len(commit.ReadKeys) == 0 {
		cancel()
		d.addWaitingMembers(members)
		return
	}
	if !isStarving && d.overdue == nil {
		d.lastID = kv.GetNextReservationID(d.lastID)
	}
	commit.ReservationID, d.mayHoldKeys = d.lastID, true
	request := &reservationRequest{id: d.lastID, members: members, done: make(chan struct{})}
	d.requests = append(d.requests, request)
	w.metrics.reservations.Inc()
	go func() {
		defer close(request.done)
		defer cancel()
		// After any other error, the group runs with no reservation.
		_, err := w.store.Commit(ctx, commit)
		if conflict, isConflict := errors.AsType[*kv.ConflictError](err); isConflict {
			request.blockedHashes = hashConflictKeys(conflict)
		}
	}()
}

// buildReservation binds members, and returns a request for their exclusive items. It has no keys
// after an error, which the group then meets itself.
func (d *dispatcher) buildReservation(ctx context.Context, members []*member) *kv.CommitRequest {
	at, err := d.writer.store.GetRecentReadVersion(ctx)
	for i := 0; i < len(members) && err == nil; i++ {
		err = d.writer.bindCall(ctx, at, &members[i].call)
	}
	commit := &kv.CommitRequest{ReadVersion: at.Version, IsReservation: true}
	if err != nil {
		return commit
	}
	now := time.Now()
	d.assignItems(members, at.Version, now)
	isSeen := map[uint64]bool{}
	size := 0
	for _, m := range members {
		for i := 0; i < len(m.call.targets) && m.redirectQueueID == 0 && size < maxGroupCommitSize; i++ {
			target := &m.call.targets[i]
			if isSeen[target.KeyHash] {
				continue
			}
			// Queues that reserved an item which they only check would block each other for no reason.
			isExclusive, isBusy := d.usage.ClassifyItem(target.KeyHash, now)
			if !isBusy && m.call.isCheck(i) && !m.isStarving() {
				continue
			}
			isSeen[target.KeyHash] = true
			if isExclusive {
				commit.ReadKeys = append(commit.ReadKeys, target.Key)
				size += kv.ConflictKeySize(target.Key)
			}
		}
	}
	return commit
}

// collectReservations lets the members of the answered requests run, except those with a blocked key.
// Each of those would abort its group, so it is requested again.
func (d *dispatcher) collectReservations() {
	for len(d.requests) > 0 && isClosed(d.requests[0].done) {
		request := d.requests[0]
		d.requests = slices.Delete(d.requests, 0, 1)
		if len(request.blockedHashes) > 0 {
			d.usage.RecordConflict(request.blockedHashes)
		}
		isBlocked := func(target bind.Target) bool { return slices.Contains(request.blockedHashes, target.KeyHash) }
		var ready, blocked []*member
		for _, m := range request.members {
			if m.redirectQueueID != 0 || !slices.ContainsFunc(m.call.targets, isBlocked) {
				ready, m.reservationID = append(ready, m), request.id
			} else {
				m.blockedCount++
				d.recordLoss(m, request.blockedHashes, time.Now())
				blocked = append(blocked, m)
			}
		}
		d.addWaitingMembers(ready)
		d.unreserved = mergeMembers(d.unreserved, blocked)
		if d.overdue == nil && len(blocked) > 0 && blocked[0].isOverdue() {
			d.overdue = blocked[0]
		}
	}
}

func (d *dispatcher) addWaitingMembers(members []*member) {
	if d.overdue != nil && slices.Contains(members, d.overdue) {
		d.overdue = nil
	}
	d.waiting = mergeMembers(d.waiting, members)
}

func hashConflictKeys(conflict *kv.ConflictError) []uint64 {
	keyHashes := make([]uint64, len(conflict.Keys))
	for i, key := range conflict.Keys {
		keyHashes[i] = bind.HashItemKey(key)
	}
	return keyHashes
}
