package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/load"
)

const (
	// A table has one segment for each bytesPerSegment of it in the files. Each
	// segment reads its part of every log file, so more segments mean more requests.
	bytesPerSegment         = 4 << 20
	maxSegmentCount         = 128
	typicalCompressionRatio = 3
)

func (o *Operation) getScratchPrefix() string { return "scratch/" + o.ID + "/" }

// getFilePrefix returns the prefix of the archive files that o writes.
func (o *Operation) getFilePrefix() string {
	if o.Kind == KindBackup {
		return getBackupPrefix(o.ID)
	}
	return o.getScratchPrefix()
}

// openView returns the rows that the operation reads.
func (j *job) openView(ctx context.Context) (*archive.View, error) {
	location := j.config.Location
	if j.operation.BackupID != "" {
		manifest, err := ReadManifest(ctx, location, j.operation.BackupID)
		return archive.NewFileView(location, manifest.Files), err
	}
	view, err := archive.OpenView(ctx, location, *j.operation.Point)
	if err != nil {
		return nil, err
	}
	// Only the table's deletion clears a range of its items or chunks, and its load, which then writes the items again.
	view.IgnoresRangeClears, view.Scratch, view.ScratchPrefix = true, location, j.operation.getScratchPrefix()
	return view, nil
}

func (j *job) prepareOperation(ctx context.Context) error {
	if j.operation.Kind == KindBackup && j.operation.Point == nil {
		return errTimeNotSaved
	}
	view, err := j.openView(ctx)
	if err != nil {
		return err
	}
	items, err := view.ReadSample(ctx, kv.PrefixRange(keys.ItemPrefix(j.operation.Source.ID)))
	if err != nil {
		return err
	}
	chunks, err := view.ReadSample(ctx, kv.PrefixRange(keys.ChunkPrefix(j.operation.Source.ID)))
	if err != nil {
		return err
	}
	if err := j.checkSourceExisted(ctx, view); err != nil {
		return err
	}
	nextPhase := phaseChunks
	if j.operation.BackupID != "" {
		nextPhase = phaseItems // a backup has its chunks in sorted files already
	}
	if j.operation.Kind == KindRestore {
		target, err := j.readTarget(ctx)
		if err != nil {
			return err
		}
		load.SplitTable(ctx, j.config.Store, target, typicalCompressionRatio*items.ByteCount)
	}
	var markerName string
	if j.operation.Kind == KindExport {
		markerName, err = j.startExport(ctx)
		if err != nil {
			return markBucketError(err)
		}
	}
	var kept catalog.KeptWrites
	if j.operation.Kind != KindExport && j.operation.Point != nil {
		kept, err = j.recordKeptWrites(ctx, view)
		if err != nil {
			return err
		}
	}
	return j.finishTask(ctx, func(transaction *kv.Transaction, operation *Operation) error {
		if err := operation.saveKeptWrites(ctx, transaction, kept); err != nil {
			return err
		}
		if operation.Kind == KindExport {
			operation.Export.MarkerName = markerName
		}
		operation.ItemSegmentCount, operation.ChunkSegmentCount = countSegments(items), countSegments(chunks)
		return errors.Join(operation.startPhase(transaction, nextPhase), operation.writePin(transaction))
	})
}

// ReadSavedValue is metadata.ReadValue for a state of the backup.
func ReadSavedValue[Value any](ctx context.Context, view *archive.View, key []byte) (value *Value, err error) {
	err = view.Scan(ctx, kv.Range{Begin: key, End: kv.KeyAfter(key)}, func(_, encoded []byte) (err error) {
		value, err = metadata.DecodeValue[Value](encoded)
		return err
	})
	return value, err
}

var errSourceAbsent = errors.New("the source table did not exist at the requested time")

// checkSourceExisted reads the source's descriptor from view, which still has a deleted table's items.
// The recovery setting lacks a deletion if an operator has accepted an outdated replica of its range.
func (j *job) checkSourceExisted(ctx context.Context, view *archive.View) error {
	if !j.operation.IsTimeRequested {
		return nil
	}
	switch saved, err := ReadSavedValue[catalog.Table](ctx, view, keys.TableDescriptor(j.operation.Source.Name)); {
	case errors.Is(err, archive.ErrDamaged):
		return j.checkSettingIsComplete(ctx, view, err)
	case err != nil:
		return err
	case saved == nil || saved.ID != j.operation.Source.ID:
		return fmt.Errorf("%w, %v", errSourceAbsent, j.operation.Point.Time)
	default:
		return nil
	}
}

// checkSettingIsComplete returns damage if an incarnation has started since the state of view. Otherwise the
// recovery setting shows that the source existed, and a damaged catalog must not prevent a restore of undamaged items.
func (j *job) checkSettingIsComplete(ctx context.Context, view *archive.View, damage error) error {
	incarnations, err := j.config.Store.ListIncarnations(ctx, j.operation.StartVersion)
	if kv.GetIncarnationNumber(incarnations) > view.GetVersion() {
		return fmt.Errorf("it is unknown whether the source table existed at %v: %w", j.operation.Point.Time, damage)
	}
	return err
}

func (o *Operation) saveKeptWrites(ctx context.Context, transaction *kv.Transaction, kept catalog.KeptWrites) error {
	if o.Kind == KindBackup {
		o.KeptWrites = kept
		return nil
	}
	if kept.CompleteBefore == 0 {
		return nil
	}
	target, err := load.ReadCreatingTable(ctx, transaction, o.TargetName, o.TargetID)
	if err != nil {
		return err
	}
	target.RestoredFrom.Ancestors = o.Source.ListAncestorsOfCopy(kept)
	return catalog.Write(transaction, target)
}

func countSegments(sample archive.Sample) int {
	return int(min(1+sample.ByteCount/bytesPerSegment, maxSegmentCount))
}

func (j *job) readTarget(ctx context.Context) (target *catalog.Table, err error) {
	err = jobs.RunTransaction(ctx, j.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		target, err = load.ReadCreatingTable(ctx, transaction, j.operation.TargetName, j.operation.TargetID)
		return err
	})
	return target, err
}
