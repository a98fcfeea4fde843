// Package importer fills a new table from files, on all API nodes together.
//
// An import is a Record and some jobs (package jobs), so any node resumes the work of one
// that fails. Its table stays CREATING, which no call can read, and the jobs of one
// phase start when those of the one before have all finished:
//
//	load     a job for each file turns its records into rows, and stores them in sorted runs
//	merge    one job has the runs merged into the table (package bulk)
//	locate   only if two records have one key and different contents: a job for each file
//	         looks for that key, to name its line
//
// The import ends in one transaction, which either activates the table or deletes it.
package importer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/importer/source"
	"github.com/beacon-ledger/lamina/internal/table/load"
	"github.com/beacon-ledger/lamina/internal/table/maintenance"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// Status is the state of an import, spelled as in the protocol.
type Status string

// The values of Status.
const (
	StatusInProgress Status = "IN_PROGRESS"
	StatusCompleted  Status = "COMPLETED"
	StatusCancelled  Status = "CANCELLED"
	StatusFailed     Status = "FAILED"
)

// phase is stored.
type phase string

const (
	phaseLoad   phase = "load"
	phaseMerge  phase = "merge"
	phaseLocate phase = "locate"
)

const (
	// recordRetention is how long DynamoDB lists an import.
	recordRetention = 90 * 24 * time.Hour
	// maxNewRecordSize leaves room in a store value for a failure's message.
	maxNewRecordSize = kv.MaxValueSize / 2
	maxMessageLength = 4000
)

// Record is the stored state of an import.
type Record struct {
	// ID starts with the time, so records are in the order of their start.
	ID      string
	Request *schema.ImportTableRequest
	Options source.Options
	// AccountID is the caller's account, and ReadableTables has the patterns of the tables
	// that it may read. It can import an export of that account only if one matches,
	// and other files only if one is "*".
	AccountID      string
	ReadableTables []string

	TableName string
	TableID   uint32
	TableUUID string

	Status             Status
	StartTime, EndTime time.Time
	// Failure is the cause of StatusFailed. While in progress it is a failure that is being retried.
	Failure *source.Error `json:",omitempty"`
	// Processed is what the load phase has read, and StoredItemCount what the merge phase has written.
	Processed       Progress
	StoredItemCount int64

	// ListingHash is source.Listing.HashNames of the first listing.
	ListingHash []byte `json:",omitempty"`

	Phase phase
	// DuplicateKey is the item key that the locate phase looks for.
	DuplicateKey []byte `json:",omitempty"`
	// PendingJobCount is the number of unfinished jobs, which are all of Phase.
	PendingJobCount int
	// ProgressTime is the store time at which a job last saved progress.
	ProgressTime time.Duration `json:",omitempty"`
}

// Progress is an amount of input.
type Progress struct{ RecordCount, SizeBytes int64 }

func formatIDPrefix(start time.Time) string { return fmt.Sprintf("%014d-", start.UnixMilli()) }

// Start stores r as a new import into table, which transaction creates, and queues its
// first job. The caller has set the fields before TableName.
func (r *Record) Start(transaction *kv.Transaction, table *catalog.Table) error {
	r.StartTime = transaction.At.WallTime.UTC()
	r.ID = fmt.Sprintf("%s%08x", formatIDPrefix(r.StartTime), rand.Uint32())
	r.TableName, r.TableID, r.TableUUID, r.Status = table.Name, table.ID, table.UUID, StatusInProgress
	if encoded, err := metadata.EncodeValue(r); err != nil || len(encoded) > maxNewRecordSize {
		return metadata.ErrValueTooLarge
	}
	expired := kv.Range{Begin: keys.ImportRecord(""), End: keys.ImportRecord(formatIDPrefix(r.StartTime.Add(-recordRetention)))}
	transaction.Write(kv.ClearRange(expired).WithoutConflict())
	return errors.Join(r.startLoad(transaction, table), r.write(transaction))
}

// startLoad discards any progress.
func (r *Record) startLoad(transaction *kv.Transaction, table *catalog.Table) error {
	r.Processed, r.StoredItemCount, r.Failure = Progress{}, 0, nil
	return errors.Join(load.Start(transaction, table), r.startPhase(transaction, phaseLoad))
}

// restartLoad gives the table new ids. The files may have changed, and the readers of a table's backup
// ignore range clears, so under the old ids they would see the rows that are not written again.
func (r *Record) restartLoad(ctx context.Context, transaction *kv.Transaction) error {
	table, tableError := load.ReadCreatingTable(ctx, transaction, r.TableName, r.TableID)
	tags, tagError := transaction.Get(ctx, keys.TableTags(r.TableID))
	ids, idError := catalog.NewIDAllocator(ctx, transaction)
	if err := errors.Join(tableError, tagError, idError); err != nil {
		return err
	}
	maintenance.DropTable(transaction, table)
	table.ID = ids.AllocateID()
	for _, index := range table.Indexes {
		index.ID = ids.AllocateID()
	}
	if tags[0] != nil {
		transaction.Write(kv.Set(keys.TableTags(table.ID), tags[0]))
	}
	r.TableID = table.ID
	return errors.Join(r.startLoad(transaction, table), catalog.Write(transaction, table))
}

// ReadRecord returns the import with the given id, or nil.
func ReadRecord(ctx context.Context, transaction *kv.Transaction, id string) (*Record, error) {
	return metadata.ReadValue[Record](ctx, transaction, keys.ImportRecord(id))
}

// ListRecords returns up to limit imports, newest first, that are older than exclusiveStartID unless it is empty.
func ListRecords(ctx context.Context, transaction *kv.Transaction, exclusiveStartID string, limit int) ([]*Record, error) {
	read := kv.RangeRead{Range: kv.PrefixRange(keys.ImportRecord("")), RowLimit: limit, Reverse: true}
	if exclusiveStartID != "" {
		read = read.ResumeAfter(keys.ImportRecord(exclusiveStartID))
	}
	return metadata.ReadValues[Record](ctx, transaction, read)
}

func (r *Record) write(transaction *kv.Transaction) error {
	return metadata.WriteValue(transaction, keys.ImportRecord(r.ID), r)
}

// addJob queues a job of the current phase. number is unique in the phase.
func (r *Record) addJob(transaction *kv.Transaction, number int, state jobState) error {
	r.PendingJobCount++
	state.ImportID = r.ID
	return jobs.Add(transaction, fmt.Appendf(keys.ImportJobPrefix(r.ID), "%s%06d", r.Phase, number), state)
}

// startPhase replaces the import's jobs by the first one of next.
func (r *Record) startPhase(transaction *kv.Transaction, next phase) error {
	r.Phase, r.PendingJobCount = next, 0
	transaction.Write(kv.ClearRange(kv.PrefixRange(keys.ImportJobPrefix(r.ID))))
	return r.addJob(transaction, 0, jobState{})
}

// finishJob starts the next phase, or ends the import, after the last job of a phase.
func (r *Record) finishJob(ctx context.Context, transaction *kv.Transaction) error {
	r.PendingJobCount--
	switch {
	case r.PendingJobCount > 0:
		return nil
	case r.Phase == phaseLoad:
		return r.startPhase(transaction, phaseMerge)
	case r.Phase == phaseLocate:
		return source.Errorf("The files changed during the import: two different records had one key, which none has now")
	}
	table, err := load.ReadCreatingTable(ctx, transaction, r.TableName, r.TableID)
	if err != nil {
		return err
	}
	r.Status, r.EndTime = StatusCompleted, transaction.At.WallTime.UTC()
	return load.Activate(transaction, table)
}

// abort ends the import with load.Abort. If DeleteTable has removed the table, it is a cancellation.
func (r *Record) abort(ctx context.Context, transaction *kv.Transaction, failure *source.Error) error {
	r.EndTime = transaction.At.WallTime.UTC()
	transaction.Write(kv.ClearRange(kv.PrefixRange(keys.ImportJobPrefix(r.ID))))
	message, err := load.Abort(ctx, transaction, r.TableName, r.TableID, failure.Message)
	switch {
	case errors.Is(err, catalog.ErrTableNotFound):
		r.Status, r.Failure = StatusCancelled, nil
	case err != nil:
		return err
	case message == "":
		r.Status, r.Failure = StatusCompleted, nil
	default:
		r.Status = StatusFailed
		r.setFailure(&source.Error{Code: failure.Code, Message: message})
	}
	return nil
}

func (r *Record) setFailure(failure *source.Error) {
	r.Failure = &source.Error{Code: failure.Code, Message: strings.ToValidUTF8(failure.Message[:min(len(failure.Message), maxMessageLength)], "?")}
}
