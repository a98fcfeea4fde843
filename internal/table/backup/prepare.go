package backup

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/load"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// A table has one segment for each bytesPerSegment of it in the files. Each
	// segment reads its part of every log file, so more segments mean more requests.
	bytesPerSegment         = 4 << 20
	maxSegmentCount         = 128
	typicalCompressionRatio = 3

	statusPollInterval = 100 * time.Millisecond
)

// Manifest is the document that makes the files of an on-demand backup complete.
type Manifest struct {
	BackupName string
	Time       archive.Second
	Table      *catalog.Table
	catalog.Usage
	// Files holds the items, and then the chunks, under the source table's keys.
	Files []archive.File
}

const (
	backupPrefix = "tables/"
	// manifestPrefix is apart from the data files, so that listing the backups is cheap.
	manifestPrefix = "manifests/"
)

// ListBackupIDs returns the on-demand backups that are complete in location.
func ListBackupIDs(ctx context.Context, location blob.Location) ([]string, error) {
	files, err := location.List(ctx, manifestPrefix)
	ids := make([]string, len(files))
	for i, file := range files {
		ids[i] = file.Name[len(manifestPrefix):]
	}
	return ids, err
}

// ReadManifest returns the manifest of an on-demand backup.
func ReadManifest(ctx context.Context, location blob.Location, id string) (Manifest, error) {
	return archive.ReadDocument[Manifest](ctx, location, manifestPrefix+id)
}

func (o *Operation) getScratchPrefix() string { return "scratch/" + o.ID + "/" }

// getFilePrefix returns the prefix of the archive files that o writes.
func (o *Operation) getFilePrefix() string {
	if o.Kind == KindBackup {
		return backupPrefix + o.ID + "/"
	}
	return o.getScratchPrefix()
}

// openView returns the rows that the operation reads.
func (j *job) openView(ctx context.Context) (*archive.View, error) {
	location := j.config.Location
	if j.operation.BackupID != "" {
		manifest, err := ReadManifest(ctx, location, j.operation.BackupID)
		return &archive.View{Location: location, Base: manifest.Files}, err
	}
	view, err := archive.OpenView(ctx, location, *j.operation.Point)
	if err != nil {
		return nil, err
	}
	// Only the table's deletion clears a range of its items or chunks.
	view.IgnoresRangeClears, view.Scratch, view.ScratchPrefix = true, location, j.operation.getScratchPrefix()
	return view, nil
}

func (j *job) prepareOperation(ctx context.Context) error {
	if j.operation.Kind == KindBackup && j.operation.Point == nil {
		return j.waitForPoint(ctx)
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
	return j.finishTask(ctx, func(transaction *kv.Transaction, operation *Operation) error {
		operation.ItemSegmentCount, operation.ChunkSegmentCount = countSegments(items), countSegments(chunks)
		return operation.startPhase(transaction, nextPhase)
	})
}

func countSegments(sample archive.Sample) int {
	return int(min(1+sample.ByteCount/bytesPerSegment, maxSegmentCount))
}

// waitForPoint fixes the state of an on-demand backup: the first that the continuous
// backup can restore after the call. Until then, the pin keeps that backup running.
func (j *job) waitForPoint(ctx context.Context) error {
	for requestedTime := j.operation.getRequestedTime(); ; {
		status, err := capture.GetStatus(ctx, j.config.Store)
		if err != nil {
			return err
		}
		for _, chain := range status.Chains {
			if chain.LatestTime < requestedTime {
				continue
			}
			// This cluster writes no file before it has a Point, so any file is that of the cluster that started the operation.
			for _, prefix := range []string{j.operation.getFilePrefix(), manifestPrefix + j.operation.ID} {
				if files, err := j.config.Location.List(ctx, prefix); err != nil {
					return err
				} else if len(files) > 0 {
					return errChainGone
				}
			}
			return j.claim.Save(ctx, j.claim.State, func(transaction *kv.Transaction) error {
				j.operation.Point = &archive.Point{Chain: chain, Time: max(requestedTime, status.GetEarliestTime(chain))}
				if err := j.operation.writePin(transaction); err != nil {
					return err
				}
				return j.operation.write(transaction)
			})
		}
		if !wait.Sleep(ctx, statusPollInterval) {
			return ctx.Err()
		}
	}
}

func (j *job) readTarget(ctx context.Context) (target *catalog.Table, err error) {
	err = jobs.RunTransaction(ctx, j.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		target, err = load.ReadCreatingTable(ctx, transaction, j.operation.TargetName, j.operation.TargetID)
		return err
	})
	return target, err
}
