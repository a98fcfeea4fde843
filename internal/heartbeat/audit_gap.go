package heartbeat

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/health"
)

// auditGaps reports the nodes that ended without withdrawing their heartbeats, and so may have lost audit entries.
// Such a heartbeat is either overwritten by a process with the same address, or deleted by the summary's writer.
// Both report it before they commit, so a gap may be logged twice.
type auditGaps struct {
	hasScanned bool
	unlogged   []Heartbeat
	// restartTime is when this process found its predecessor's heartbeat, or nil.
	restartTime atomic.Pointer[time.Time]
}

// recordPredecessor follows each scan, of which only the first precedes this process's own heartbeats. stored may be nil.
func (g *auditGaps) recordPredecessor(stored *Heartbeat) {
	if !g.hasScanned && stored != nil {
		g.unlogged = append(g.unlogged, *stored)
		g.restartTime.Store(new(time.Now()))
	}
	g.hasScanned = true
}

// logGaps ignores the log level, as the audit log does.
func (g *auditGaps) logGaps(ctx context.Context, logger *slog.Logger) {
	for _, last := range g.unlogged {
		record := slog.NewRecord(time.Now(), slog.LevelWarn, "audit gap", 0)
		record.Add("stopped_node", last.Name, "last_heartbeat", time.Now().Add(-last.Age),
			"cause", "it did not stop cleanly, so the entries of its last calls may be missing")
		_ = logger.Handler().Handle(ctx, record) // There is nowhere to report a failure of the log.
	}
	g.unlogged = nil
}

// ListProblems warns of a predecessor that did not stop cleanly, for as long as the status would list a dead node.
func (s *Sender) ListProblems() []health.Problem {
	if restartTime := s.gaps.restartTime.Load(); restartTime == nil || time.Since(*restartTime) > retention {
		return nil
	}
	return []health.Problem{{
		Message:   "the previous process did not stop cleanly, so the audit entries of its last calls may be missing",
		Action:    "Find the time in the `audit gap` entry of that node's log. This warning ends 15 minutes after the restart.",
		IsWarning: true,
	}}
}
