package storage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storage/replica"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Release 0.2.0 trimmed the commit log past an absent node once another node, the keeper, had
// saved that node's mutations in a handoff log. Such a log can hold the only copy of a write.
// None is written any more, but those that exist are served, replayed and then deleted.

const (
	// methodReadHandoff takes a handoffRequest as JSON. It returns the encoded
	// wire.HandoffChunk that continues the order, or nothing if the keeper has none.
	methodReadHandoff rpc.Method = 97

	// handoffDirectorySuffix names a sibling of the storage directory, which a reset does not erase.
	handoffDirectorySuffix = "-handoff"
	handoffNameFormat      = "node-%d-epoch-%d"
	handoffReadTimeout     = 5 * time.Second
)

type handoffRequest struct {
	Handoff wire.Handoff
	After   kv.Version
}

func (c *Config) getHandoffRoot() string { return c.Directory + handoffDirectorySuffix }

// removeHandoffLogs deletes each handoff log once it has ended. It returns when none is left.
func (s *Storage) removeHandoffLogs(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		remainingCount, err := s.config.removeEndedHandoffs(s.config.Locator.GetTopology())
		if err == nil && remainingCount == 0 {
			return
		}
	}
}

// removeEndedHandoffs deletes the handoff logs that topology proves to have ended.
func (c *Config) removeEndedHandoffs(topology *wire.Topology) (remainingCount int, err error) {
	names, err := listDirectory(c.FS, c.getHandoffRoot())
	for _, name := range names {
		var stored wire.Handoff
		if _, err := fmt.Sscanf(name, handoffNameFormat, &stored.Node, &stored.Epoch); err != nil {
			continue
		}
		isStored := func(handoff wire.Handoff) bool { return handoff.Epoch == stored.Epoch && handoff.Keeper == c.ID }
		if stored.Epoch > topology.Epoch || slices.ContainsFunc(topology.GetHandoffs(stored.Node), isStored) {
			remainingCount++
		} else {
			err = errors.Join(err, c.FS.RemoveAll(c.FS.PathJoin(c.getHandoffRoot(), name)))
		}
	}
	return remainingCount, err
}

// listDirectory treats a missing directory as an empty one.
func listDirectory(fs vfs.FS, directory string) ([]string, error) {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// handleReadHandoff serves methodReadHandoff. Each file of a log is one chunk, and
// is named by the version that precedes its first step.
func (s *Storage) handleReadHandoff(_ context.Context, payload []byte) ([]byte, error) {
	var request handoffRequest
	if err := json.Unmarshal(payload, &request); err != nil {
		return nil, err
	}
	fs := s.config.FS
	directory := fs.PathJoin(s.config.getHandoffRoot(), fmt.Sprintf(handoffNameFormat, request.Handoff.Node, request.Handoff.Epoch))
	names, err := listDirectory(fs, directory)
	var versions []uint64
	for _, name := range names {
		if version, err := strconv.ParseUint(name, 10, 64); err == nil && version <= uint64(request.After) { // a temporary file has a suffix
			versions = append(versions, version)
		}
	}
	if len(versions) == 0 {
		return nil, err
	}
	file, err := fs.Open(fs.PathJoin(directory, strconv.FormatUint(slices.Max(versions), 10)))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	chunk, err := wire.DecodeHandoffChunk(content)
	if errors.Is(err, wire.ErrCorruptHandoff) || (err == nil && chunk.GetLastVersion() <= request.After) {
		return nil, nil
	}
	return content, err
}

// findHandoffChunk returns the chunk that continues the order after version.
// A nil chunk proves that there is none only if the error is nil too.
func (s *Storage) findHandoffChunk(ctx context.Context, topology *wire.Topology, version kv.Version) (*wire.HandoffChunk, error) {
	var failures error
	for _, handoff := range topology.GetHandoffs(s.config.ID) {
		if handoff.Since > version {
			continue
		}
		chunk, err := s.readHandoffChunk(ctx, topology.FindNode(handoff.Keeper), handoffRequest{handoff, version})
		if chunk != nil {
			return chunk, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (s *Storage) readHandoffChunk(ctx context.Context, keeper *wire.Node, request handoffRequest) (*wire.HandoffChunk, error) {
	if keeper.IsDown {
		return nil, errors.New("the keeper of a handoff log is down")
	}
	ctx, cancel := context.WithTimeout(ctx, handoffReadTimeout)
	defer cancel()
	payload, _ := json.Marshal(request) // no field can fail
	response, err := s.bulkClient.Call(ctx, keeper.Address, methodReadHandoff, payload)
	if err != nil || len(response) == 0 {
		return nil, err
	}
	s.metrics.replayedBytes.Add(float64(len(response)))
	chunk, err := wire.DecodeHandoffChunk(response)
	if err != nil {
		return nil, err
	}
	return chunk, nil
}

func (a *applier) applyHandoffChunk(ctx context.Context, chunk *wire.HandoffChunk) error {
	for _, saved := range chunk.Steps {
		if saved.Version <= a.version {
			continue
		}
		if err := a.waitForBacklog(ctx); err != nil {
			return err
		}
		a.applyEvent(replica.Discard, a.spans.GetMaintained().SubtractSpans(chunk.Spans))
		mutations, err := decodeMutations(saved.Mutations)
		if err != nil {
			return err
		}
		a.stopMaintaining(a.spans.GetUnfilled()) // chunk may lack the mutations that a page needs
		a.writeMutations(clipMutations(nil, mutations, a.spans.GetMaintained()))
		a.version = saved.Version
		if len(saved.Changes) > 0 {
			a.changeAssignment(newAssignment(a.topology.Apply(saved.Changes), a.role.config.ID), saved.Changes)
		}
		a.publishVersion()
		a.startFlushIfFull()
	}
	a.restartLogReader()
	return nil
}
