package hotkey

// A shared queue belongs to the table with the lowest id among those of a call's hot items. So
// calls that have no table in common never wait for each other. One node owns all shared queues,
// so that a message can reach every one that uses a table.

// GetSharedQueueID returns the id of the shared queue of a table.
func GetSharedQueueID(tableID uint32) uint64 { return uint64(tableID)<<32 | SharedQueueID }

// IsSharedQueue reports whether queueID is SharedQueueID or a result of GetSharedQueueID.
func IsSharedQueue(queueID uint64) bool { return uint32(queueID) == SharedQueueID }
