package hotkey

import (
	"cmp"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxAssignmentCount bounds a Directory. A further item is routed by its score.
const maxAssignmentCount int = 1 << 16

// Assignment says in which queue the writes of an item run. Only that queue's owner creates it.
//
// Of two assignments of one item, or of the items of one call, the one of the older queue wins on
// every node. That order is total and fixed, so queues that share items converge on one.
type Assignment struct {
	QueueID uint64
	// StartVersion is the read version at which the queue assigned its first item.
	StartVersion kv.Version
	// Expiry is on this node's clock.
	Expiry time.Time
}

// compareAssignments is negative if x wins over y.
func compareAssignments(x, y Assignment) int {
	return cmp.Or(cmp.Compare(x.StartVersion, y.StartVersion), cmp.Compare(x.QueueID, y.QueueID),
		y.Expiry.Compare(x.Expiry))
}

// ItemAssignment is the Assignment of the item with KeyHash.
type ItemAssignment struct {
	KeyHash uint64
	Assignment
}

// Directory holds the assignments that one node has created or received. The zero Directory
// is ready to use.
type Directory struct {
	mutex       sync.RWMutex
	assignments map[uint64]Assignment
	nextSweep   time.Time
}

// ListAssignments returns the unexpired assignments of keyHashes, the winning one first.
func (d *Directory) ListAssignments(keyHashes ...uint64) (list []ItemAssignment) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, keyHash := range keyHashes {
		assignment, isFound := d.assignments[keyHash]
		if !isFound || time.Until(assignment.Expiry) <= 0 {
			continue
		}
		list = append(list, ItemAssignment{keyHash, assignment})
		if last := len(list) - 1; compareAssignments(assignment, list[0].Assignment) < 0 {
			list[0], list[last] = list[last], list[0]
		}
	}
	return list
}

// MergeAssignments stores each of list that wins over its item's current assignment. It returns
// the current assignments to other queues that won. An expired one in list never wins, so it is a query.
func (d *Directory) MergeAssignments(list ...ItemAssignment) (winners []ItemAssignment) {
	if len(list) == 0 {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if now.After(d.nextSweep) {
		d.assignments = retainEntries(d.assignments, func(a Assignment) bool { return a.Expiry.After(now) })
		d.nextSweep = now.Add(minHoldDuration)
	}
	for _, offered := range list {
		current, isFound := d.assignments[offered.KeyHash]
		switch isValid := current.Expiry.After(now); {
		case isValid && (!offered.Expiry.After(now) || compareAssignments(current, offered.Assignment) <= 0):
			if current.QueueID != offered.QueueID {
				winners = append(winners, ItemAssignment{offered.KeyHash, current})
			}
		case offered.Expiry.After(now) && (isFound || len(d.assignments) < maxAssignmentCount):
			d.assignments[offered.KeyHash] = offered.Assignment
		}
	}
	return winners
}

// retainEntries returns a new map, since one does not shrink after deletions.
func retainEntries[V any](entries map[uint64]V, isRetained func(V) bool) map[uint64]V {
	retained := map[uint64]V{}
	for key, value := range entries {
		if isRetained(value) {
			retained[key] = value
		}
	}
	return retained
}
