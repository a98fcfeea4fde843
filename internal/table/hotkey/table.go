package hotkey

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxSmallActionCount is the most actions of a small call. A few hundred larger calls fill a queue.
const maxSmallActionCount int = 16

// HashTable returns the KeyHash under which a Directory holds the assignment of a table, for calls of actionCount actions.
// Small and large calls have separate assignments, so that a batch job's full queue refuses no small call on other items.
func HashTable(tableID uint32, actionCount int) uint64 {
	key := binary.BigEndian.AppendUint32(nil, tableID)
	if actionCount > maxSmallActionCount {
		key = append(key, 1)
	}
	return xxh3.Hash(key)
}

// AssignTable assigns the table with tableHash to the queue, in directory, and keeps the queue expecting conflicts
// for as long. That is maxHoldDuration, since a lapse would split a queue with a backlog.
// known and unpublished are as for AssignItems. It does nothing if another queue wins in known.
func (u *Usage) AssignTable(
	unpublished []ItemAssignment, directory *Directory, tableHash uint64, known []ItemAssignment, version kv.Version, now time.Time,
) []ItemAssignment {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	assignment := ItemAssignment{tableHash, Assignment{u.queueID, version, now.Add(maxHoldDuration)}}
	if len(known) > 0 {
		if known[0].QueueID != u.queueID {
			return unpublished
		}
		assignment.StartVersion = known[0].StartVersion
	}
	directory.MergeAssignments(assignment)
	if assignment.Expiry.After(u.conflictPeriodEnd) {
		u.conflictPeriodEnd = assignment.Expiry
	}
	if assignment.Expiry.Sub(u.publishedTableExpiry) > u.holdDuration/4 {
		unpublished, u.publishedTableExpiry = append(unpublished, assignment), assignment.Expiry
	}
	return unpublished
}
