package hotkey

import (
	"math"
	"sync"
	"time"
)

// Tables are connected while recent calls have hot items in several of them. Connected tables
// use the shared queue of the lowest id among them, because separate queues would abort each
// other's groups. Other tables never wait for each other. One node owns all shared queues, so that
// a message can reach every one that uses a table.

// connectionPeriod is how long a call connects its tables at least. Twice that is the maximum.
const connectionPeriod = time.Second

// GetSharedQueueID returns the id of the shared queue of a table.
func GetSharedQueueID(tableID uint32) uint64 { return uint64(tableID)<<32 | SharedQueueID }

// IsSharedQueue reports whether queueID is SharedQueueID or a result of GetSharedQueueID.
func IsSharedQueue(queueID uint64) bool { return uint32(queueID) == SharedQueueID }

// ConnectedTables tracks which tables this node's calls have connected. The zero value is
// ready to use, and it is safe for concurrent use.
type ConnectedTables struct {
	mutex       sync.Mutex
	periodStart time.Time
	// current holds the connections of this period, and recent also those of the previous one.
	current, recent disjointSets
}

// ChooseSharedQueue connects tableIDs and returns their shared queue.
func (c *ConnectedTables) ChooseSharedQueue(tableIDs []uint32) (queueID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if age := time.Since(c.periodStart); age >= 2*connectionPeriod {
		c.periodStart, c.current, c.recent = time.Now(), disjointSets{}, disjointSets{}
	} else if age >= connectionPeriod {
		c.periodStart, c.current, c.recent = c.periodStart.Add(connectionPeriod), disjointSets{}, c.current
	}
	c.current.mergeSets(tableIDs)
	return GetSharedQueueID(c.recent.mergeSets(tableIDs))
}

// disjointSets maps each table id that is not the lowest of its set to a lower one of that set.
type disjointSets map[uint32]uint32

func (s disjointSets) findRoot(tableID uint32) uint32 {
	for parentID, ok := s[tableID]; ok; parentID, ok = s[tableID] {
		tableID = parentID
	}
	return tableID
}

// mergeSets returns the lowest id of the union of the sets of tableIDs.
func (s disjointSets) mergeSets(tableIDs []uint32) (rootID uint32) {
	rootID = math.MaxUint32
	for _, tableID := range tableIDs {
		rootID = min(rootID, s.findRoot(tableID))
	}
	for _, tableID := range tableIDs {
		if otherID := s.findRoot(tableID); otherID != rootID {
			s[otherID] = rootID
		}
	}
	return rootID
}
