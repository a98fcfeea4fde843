package write

import (
	"sync/atomic"
	"time"
)

// refusalDuration is how long a node refuses the calls of a full queue itself, after the owner has refused one.
// It is far below the time that a full queue takes to empty.
const refusalDuration time.Duration = 10 * time.Millisecond

type queueRefusal struct {
	queueID uint64
	expiry  time.Time
}

// refusalCache keeps the retries of all other nodes from using the CPU time of a full queue's owner.
// It is direct-mapped by queue id, and safe for concurrent use.
type refusalCache [64]atomic.Pointer[queueRefusal]

func (r *refusalCache) recordRefusal(queueID uint64) {
	r[queueID%uint64(len(r))].Store(&queueRefusal{queueID, time.Now().Add(refusalDuration)})
}

func (r *refusalCache) hasRecentRefusal(queueID uint64) bool {
	refusal := r[queueID%uint64(len(r))].Load()
	return refusal != nil && refusal.queueID == queueID && time.Until(refusal.expiry) > 0
}
