package backup

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Kind says what an Operation makes.
type Kind byte

// Stored format: the values are part of keys.
const (
	KindBackup  Kind = 'b'
	KindRestore Kind = 'r'
	KindExport  Kind = 'e'
	// kindFailedRestore is a restore that has failed, stored under its target's name.
	kindFailedRestore Kind = 'f'
)

// Phase is the step of an Operation that its jobs work on.
type Phase uint8

// Stored format: the values must not change.
const (
	phasePrepare Phase = 0
	phaseChunks  Phase = 1
	phaseItems   Phase = 2
	phaseFinish  Phase = 3
	phaseDone    Phase = 4
)

// Operation is an on-demand backup, a restore or an export. A restore is deleted when it has succeeded.
type Operation struct {
	Kind Kind
	// ID sorts by StartTime.
	ID                 string
	StartTime, EndTime time.Time
	Source             *catalog.Table
	// Point is the state that is read. It is nil if BackupID is set, or if release 0.2.0 had yet to choose that of a backup.
	Point *archive.Point `json:",omitempty"`
	// IsTimeRequested means that the call named Point.Time, and has not read the backup to confirm that Source existed then.
	IsTimeRequested bool `json:",omitempty"`
	// StartVersion is the read version of the transaction of Start.
	StartVersion kv.Version `json:",omitempty"`
	// KeptWrites is that of the Point of a KindBackup.
	catalog.KeptWrites
	// IsForeign means that Source.ID is from another cluster, and may be that of an unrelated table here.
	IsForeign bool `json:",omitempty"`
	// AdopterID is the archive.GetOwnerID of the cluster that has taken over the files of a KindBackup, if any.
	// In a KindRestore it is that of the cluster which reads a chain from capture.Status.FindLostPoint.
	AdopterID string `json:",omitempty"`
	// ExpiryTime is set only for a system backup.
	ExpiryTime time.Time `json:"-"`
	// IsIncomplete marks a system backup whose Point has yet to reach the deletion.
	IsIncomplete bool `json:"-"`

	// BackupName is that of a KindBackup.
	BackupName string `json:",omitempty"`
	// Tags are those that the source of a KindBackup had at the call.
	Tags ReservedTags `json:",omitzero"`
	// BackupID is the on-demand backup that a KindRestore reads, if any.
	BackupID   string `json:",omitempty"`
	TargetName string `json:",omitempty"`
	TargetID   uint32 `json:",omitempty"`
	// Export is set for a KindExport.
	Export *ExportTarget `json:",omitempty"`

	Phase                               Phase
	JobCount                            int `json:",omitempty"` // of Phase, unfinished
	ChunkSegmentCount, ItemSegmentCount int `json:",omitempty"`
	catalog.Usage
	// ProgressTime is the store time at which a job last saved progress.
	ProgressTime time.Duration `json:",omitempty"`
	// Failure is not empty if the operation has failed, or is removing its output after that.
	Failure string `json:",omitempty"`
	// Damage is not empty while a file of a finished backup is missing or damaged.
	Damage string `json:",omitempty"`
	// IsDeleted marks a backup whose files are being removed.
	IsDeleted bool `json:",omitempty"`
}

// NewOperation returns an operation that reads source. The caller completes it and calls Start.
func NewOperation(transaction *kv.Transaction, kind Kind, source *catalog.Table) *Operation {
	operation := &Operation{Kind: kind, Source: trimDescriptor(source)}
	operation.SetStartTime(transaction.At.WallTime)
	return operation
}

// SetStartTime also gives o a new ID, so it must precede Start.
func (o *Operation) SetStartTime(startTime time.Time) {
	o.ID, o.StartTime = formatOperationID(startTime, rand.Uint32()), startTime.UTC()
}

func formatOperationID(startTime time.Time, suffix uint32) string {
	return fmt.Sprintf("%014d-%08x", startTime.UnixMilli(), suffix)
}

// GetBackupTime returns the time of the state that a KindBackup holds.
func (o *Operation) GetBackupTime() time.Time {
	if o.IsSystemBackup() || o.Point == nil {
		return o.StartTime
	}
	return o.Point.Time.Time()
}

// IsDone reports whether the operation has ended, with or without a Failure.
func (o *Operation) IsDone() bool { return o.Phase == phaseDone }

// Start stores o and queues its first job. Its Point must be restorable in transaction.
//
// It aborts the source's writes that are in flight, so none that read at o.StartVersion or earlier commits after it.
func (o *Operation) Start(transaction *kv.Transaction) error {
	transaction.Request.WriteKeys = append(transaction.Request.WriteKeys, keys.SchemaConflict(o.Source.ID))
	o.StartVersion = transaction.At.Version
	if err := o.writePin(transaction); err != nil {
		return err
	}
	return o.startPhase(transaction, phasePrepare)
}

// StartDeletion hides a finished backup, and queues the removal of its files.
func (o *Operation) StartDeletion(transaction *kv.Transaction) error {
	o.IsDeleted = true
	transaction.Write(kv.Clear(keys.BackupPin(o.ID)))
	return o.startPhase(transaction, phaseFinish)
}

func (o *Operation) writePin(transaction *kv.Transaction) error {
	pinned := pin{BackupID: o.BackupID}
	if o.Point != nil {
		pinned.Time = min(o.Point.Time, cmp.Or(o.Point.MaxSnapshotTime, o.Point.Time))
	}
	if o.Kind == KindBackup && o.Phase == phasePrepare {
		pinned.AwaitedTableID = o.Source.ID // findCompleteBefore needs the log after Point.
	}
	return metadata.WriteValue(transaction, keys.BackupPin(o.ID), pinned)
}

func (o *Operation) buildKey() []byte { return keys.BackupOperation(byte(o.Kind), o.ID) }

func (o *Operation) write(transaction *kv.Transaction) error {
	return metadata.WriteValue(transaction, o.buildKey(), o)
}

// countSegments returns the number of jobs of the current phase.
func (o *Operation) countSegments() int {
	switch o.Phase {
	case phaseChunks:
		return o.ChunkSegmentCount
	case phaseItems:
		return o.ItemSegmentCount
	default:
		return 1
	}
}

// startPhase replaces the jobs of o by those of phase, and stores o.
func (o *Operation) startPhase(transaction *kv.Transaction, phase Phase) error {
	o.Phase = phase
	o.JobCount = o.countSegments()
	transaction.Write(kv.ClearRange(kv.PrefixRange(keys.BackupOperationJobPrefix(o.ID))))
	for segment := range o.JobCount {
		key := keys.AppendOrdinals(keys.BackupOperationJobPrefix(o.ID), int(phase), segment)
		if err := jobs.Add(transaction, key, task{Kind: o.Kind, ID: o.ID, Segment: segment}); err != nil {
			return err
		}
	}
	return o.write(transaction)
}

// ReadOperation returns an operation, or nil.
func ReadOperation(ctx context.Context, transaction *kv.Transaction, kind Kind, id string) (*Operation, error) {
	return metadata.ReadValue[Operation](ctx, transaction, keys.BackupOperation(byte(kind), id))
}

// ListOperations returns up to limit operations after exclusiveStartID, oldest first.
func ListOperations(ctx context.Context, transaction *kv.Transaction, kind Kind, exclusiveStartID string, limit int) ([]*Operation, error) {
	read := kv.RangeRead{Range: kv.PrefixRange(keys.BackupOperation(byte(kind), "")), RowLimit: limit}
	return metadata.ReadValues[Operation](ctx, transaction, read.ResumeAfter(keys.BackupOperation(byte(kind), exclusiveStartID)))
}

// failureVisibility is how long DescribeTable explains why a restored table does not exist.
const failureVisibility = 24 * time.Hour

// ReadRestoreFailure returns the cause of a recent failure to restore a table named targetName, or "".
func ReadRestoreFailure(ctx context.Context, transaction *kv.Transaction, targetName string) (string, error) {
	failed, err := ReadOperation(ctx, transaction, kindFailedRestore, targetName)
	if failed == nil || transaction.At.WallTime.Sub(failed.EndTime) > failureVisibility {
		return "", err
	}
	return fmt.Sprintf("A restore to this name failed at %s: %s", failed.EndTime.Format(time.RFC3339), failed.Failure), nil
}
