package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	removalCheckInterval = time.Second
	reopenDelay          = time.Second
	positionTimeout      = time.Second
)

var (
	// errObsolete is wrapped by each proof that the stored rows can never become current.
	errObsolete = errors.New("the stored data is obsolete")
	errTrimmed  = fmt.Errorf("%w: the commit log is trimmed past the applied version", errObsolete)
	errRemoved  = fmt.Errorf("%w: the node is behind and was removed from all its ranges", errObsolete)
)

// runUntilClosed serves the database, and opens it again after each failure.
//
// Invariant: the directory is erased only if it is provably damaged or obsolete, and
// only while other nodes have its keys. Only such proof makes the node ask for its
// removal. After any other failure it retries without limit, and placement treats
// it as a node that lags; if that ends in its removal, the data is obsolete.
func (s *Storage) runUntilClosed(ctx context.Context, started chan<- error) {
	var resetPosition *wire.OrderPosition
	for {
		err := s.runDatabase(ctx, resetPosition, started)
		if ctx.Err() != nil {
			return
		}
		trySend(started, err)
		if errors.Is(err, errObsolete) || engine.IsDamage(err) {
			s.setProgress(wire.StorageReport{State: wire.StorageNeedsReset, Epoch: s.getProgress().Epoch})
			s.config.Logger.Warn("storage cannot catch up; it restarts empty once other nodes have its ranges", "error", err)
			resetPosition = s.waitForResetPosition(ctx)
		} else {
			s.setProgress(wire.StorageReport{State: wire.StorageOpening, Epoch: s.getProgress().Epoch})
			s.config.Logger.Error("storage failed and reopens its database", "error", err.Error()) // without Pebble's stack trace
			wait.Sleep(ctx, reopenDelay)
			resetPosition = s.findResetPosition(ctx)
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// needsOperator reports whether err is a newer format or a fault of the
// installation, such as a missing permission. A node does not start with either.
func needsOperator(err error) bool {
	code, isSystemError := errors.AsType[syscall.Errno](err)
	return errors.Is(err, engine.ErrUnknownFormat) || (isSystemError && code != syscall.ENOENT && code != syscall.EIO)
}

// eraseDirectory checks the format again, because an I/O error may have hidden it at the start.
func (s *Storage) eraseDirectory() error {
	if err := engine.CheckFormat(s.config.FS, s.config.Directory); err != nil {
		return err
	}
	s.metrics.resets.Inc()
	return s.config.FS.RemoveAll(s.config.Directory)
}

// detectRemoval fails a database that stays behind a topology in which it has
// no range. That frees a full disk, and ends a wait for trimmed batches.
func (s *Storage) detectRemoval(ctx context.Context, fail context.CancelCauseFunc) {
	var removalEpoch wire.Epoch
	for wait.Sleep(ctx, removalCheckInterval) {
		topology, appliedEpoch := s.config.Locator.GetTopology(), s.getProgress().Epoch
		switch {
		case topology.Epoch <= appliedEpoch || len(topology.GetSpans(s.config.ID)) > 0:
			removalEpoch = 0
		case appliedEpoch < removalEpoch && !s.mayHaveLastRows(ctx):
			fail(errRemoved)
		default:
			removalEpoch = topology.Epoch
		}
	}
}

// waitForResetPosition repeats findResetPosition. It returns nil when ctx ends.
func (s *Storage) waitForResetPosition(ctx context.Context) *wire.OrderPosition {
	for wait.Sleep(ctx, wire.ReportInterval) {
		if position := s.findResetPosition(ctx); position != nil {
			return position
		}
	}
	return nil
}

// findResetPosition returns the leader's position if the node may erase its directory there, or nil.
func (s *Storage) findResetPosition(ctx context.Context) *wire.OrderPosition {
	if !s.isReplaced(s.config.Locator.GetTopology()) || s.mayHaveLastRows(ctx) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, positionTimeout)
	defer cancel()
	position, err := s.config.Locator.FetchLeaderPosition(ctx)
	if err != nil || !s.isReplaced(position.Topology) {
		return nil
	}
	return &position
}

// mayHaveLastRows reports whether the node has retained rows since a forced recovery, and a range may still need them.
func (s *Storage) mayHaveLastRows(ctx context.Context) bool {
	if !s.hasRetainedRows.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, positionTimeout)
	defer cancel()
	status, err := locator.CallLeader(ctx, s.config.Locator, wire.GetStatus, struct{}{})
	return err != nil || status.UnavailableRangeCount+status.UnknownRangeCount > 0
}

// isReplaced reports whether the node is a member of no range, and each range that it has
// rows of has a replica that is up. Placement removes a member only if a current replica
// remains, but that one may have failed since, which makes this node's rows the newest left.
func (s *Storage) isReplaced(topology *wire.Topology) bool {
	if topology.Epoch < max(1, s.getProgress().Epoch) || len(topology.GetSpans(s.config.ID)) > 0 {
		return false
	}
	isUp := func(id wire.NodeID) bool { return !topology.FindNode(id).IsDown }
	for index, r := range topology.Ranges {
		if len(s.storedSpans.GetOverlapping(topology.GetBounds(index))) > 0 && !slices.ContainsFunc(r.Replicas, isUp) {
			return false
		}
	}
	return true
}
