package hotkey

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// HashTable returns the KeyHash under which a Directory holds the assignment of a table.
func HashTable(tableID uint32) uint64 {
	return xxh3.Hash(binary.BigEndian.AppendUint32(nil, tableID))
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
