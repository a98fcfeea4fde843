package maintenance

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

type jobKind uint8

// Stored format: the values are in jobs' keys and values.
const (
	// kindCoordinator is the one permanent job, which runs the periodic tasks.
	kindCoordinator jobKind = 0
	// kindBackfill builds an index for one segment of a table.
	kindBackfill jobKind = 1
	// kindSweep deletes the expired items in one bucket of a time-to-live index.
	kindSweep jobKind = 2
	// kindNewBackfill builds the whole index of a small table, and replaces itself by
	// kindBackfill jobs on any other. So it is short, and never waits behind a long job.
	kindNewBackfill jobKind = 3

	jobKindCount jobKind = 4
)

// backfillSegmentCount is the number of jobs that share a backfill.
// Stored format: a job holds only its segment's number.
const backfillSegmentCount = 16

// job is a unit of work that one node at a time should run.
type job struct {
	Kind      jobKind
	TableName string `json:",omitempty"`
	IndexID   uint32 `json:",omitempty"`
	Segment   uint8  `json:",omitempty"`
	// Cursor is the first key that has not been processed, or nil at the start.
	Cursor []byte `json:",omitempty"`
	// Owner is a random id of the claim, which lasts until the store time LeaseEnd.
	Owner    uint64        `json:",omitempty"`
	LeaseEnd time.Duration `json:",omitempty"`
}

func (j *job) buildKey() []byte {
	return keys.Job(j.IndexID, uint8(j.Kind), j.Segment)
}

func (j *job) write(transaction *kv.Transaction) error {
	return catalog.WriteValue(transaction, j.buildKey(), j)
}

// ScheduleBackfill queues the job that builds a secondary or time-to-live index.
// transaction must be the one that adds the index to the table's descriptor.
func ScheduleBackfill(transaction *kv.Transaction, tableName string, indexID uint32) error {
	backfill := job{Kind: kindNewBackfill, TableName: tableName, IndexID: indexID}
	return backfill.write(transaction)
}
