package capture

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// logTask asks a node to save a span of the log, in several files if it is large.
type logTask struct {
	File archive.LogFile
	// Cursor is where reading starts. No backed-up key changed from File.After to it.
	Cursor kv.Version
	// IsOptional means that an empty file is not needed: no other task starts at File.Until, or has File.Second.
	IsOptional bool
	// IsProbe only asks whether the node sees the checkpoint of File.ChainID.
	IsProbe bool `json:",omitempty"`
	// ProbedName, if it is not empty, only asks whether the node sees that file.
	ProbedName string `json:",omitempty"`
}

type logResult struct {
	// Version is where the files end.
	Version      kv.Version
	ChangedBytes int
	FileBytes    int64
}

// HandleCall runs a task of the coordinator on this node.
func (r *Runner) HandleCall(ctx context.Context, message []byte) (reply []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, secondAttemptTimeout)
	defer cancel()
	var task logTask
	if err := json.Unmarshal(message, &task); err != nil {
		return nil, err
	}
	if task.ProbedName != "" {
		return json.Marshal(r.config.Location.CheckExists(ctx, task.ProbedName) == nil)
	}
	err = r.CheckSharedLocation(ctx, task.File.ChainID)
	if task.IsProbe {
		return json.Marshal(err == nil)
	} else if err != nil {
		return nil, err
	}
	result, err := r.saveLog(ctx, task)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

// CheckSharedLocation keeps a node with another location, such as a local directory,
// from working on a chain. Its error is never archive.ErrDamaged, as another node may succeed.
func (r *Runner) CheckSharedLocation(ctx context.Context, chainID string) error {
	if blob.IsS3(r.config.Location) && r.sharedChainID.Load() == chainID {
		return nil
	}
	if _, err := archive.ReadCheckpoint(ctx, r.config.Location, chainID); err != nil {
		return fmt.Errorf("--backup-url must be the same location on every API node, but this node cannot read the backup: %s", err.Error())
	}
	r.sharedChainID.Store(chainID)
	return nil
}

func (r *Runner) saveLog(ctx context.Context, task logTask) (logResult, error) {
	result, delta := logResult{Version: task.File.After}, archive.Delta{}
	writeFile := func(until kv.Version) error {
		file := task.File
		file.After, file.Until = result.Version, until
		if until < task.File.Until {
			file.EndTime = file.Second
		}
		size, err := delta.Write(ctx, archive.RequireChain(r.config.Location, file.ChainID), file)
		if err != nil {
			return err
		}
		r.metrics.writtenBytes.WithLabelValues("log").Add(float64(size))
		result, delta = logResult{until, result.ChangedBytes + delta.GetByteCount(), result.FileBytes + size}, archive.Delta{}
		return nil
	}
	err := r.config.Feed.ReadChanges(ctx, task.Cursor, task.File.Until, func(version kv.Version, mutations []kv.Mutation) error {
		for i := range mutations {
			if mutation := &mutations[i]; mutation.Kind == kv.KindClearRange || keys.IsBackedUp(mutation.Key) {
				delta.AddMutation(mutation)
			}
		}
		if delta.GetByteCount() < archive.MaxFileBytes {
			return nil
		}
		return writeFile(version)
	})
	if err == nil && result.Version < task.File.Until && (!task.IsOptional || delta.GetByteCount() > 0) {
		err = writeFile(task.File.Until)
	}
	return result, err
}
