package sequencer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// readingKind says how a clockReading changes the cluster time. Stored format: the values are in Raft entries.
type readingKind uint8

const (
	// readingExact sets the cluster time. `lamina clock reset` proposes it, and releases up to 0.3.0 had no other kind.
	readingExact readingKind = 0
	// readingMonotonic advances the cluster time by kv.AdvanceWallTime.
	readingMonotonic readingKind = 1
	// readingRecovery is readingMonotonic for the record of a forced recovery, whose versions are not elapsed time.
	readingRecovery readingKind = 2
	// readingFirstOfTerm is readingMonotonic for a leader's first record. Only it can be a kv.Restart,
	// so voters agree on them however many entries of an earlier release each has applied again.
	readingFirstOfTerm readingKind = 3
)

// clockReading is the median of the voters' clocks at the proposal of an order record.
//
//	encoding = Unix microseconds (7 bytes, little-endian), kind (1, with expiresPositionsFlag)
type clockReading struct {
	timeMicros int64
	kind       readingKind
}

const (
	clockReadingSize = 8
	readingKindShift = 56
	// expiresPositionsFlag is set in the kind's byte if the entry starts an incarnation. Entries up to release 0.4.0
	// lack it, so an entry has the same effect on a voter that applies it again as in that release's snapshot.
	expiresPositionsFlag = 0x80
)

func (r clockReading) append(buffer []byte) []byte {
	timeMicros := min(max(r.timeMicros, 0), 1<<readingKindShift-1)
	return binary.LittleEndian.AppendUint64(buffer, uint64(timeMicros)|uint64(r.kind)<<readingKindShift)
}

func decodeClockReading(encoded []byte) (clockReading, error) {
	value := binary.LittleEndian.Uint64(encoded)
	reading := clockReading{int64(value & (1<<readingKindShift - 1)), readingKind(value>>readingKindShift) &^ expiresPositionsFlag}
	if reading.kind > readingFirstOfTerm {
		return reading, fmt.Errorf("the clock reading has the unknown kind %d", reading.kind)
	}
	return reading, nil
}

// clusterTime is the replicated wall time. Every voter derives it from the readings in the
// log, so it needs no handover at a change of the leader, a restart or a forced recovery.
//
// Invariant: WallTimeMicros increases with each order record, except at those in Resets.
type clusterTime struct {
	// WallTimeMicros is the time of the last order record. It is at least ClockMicros.
	WallTimeMicros int64 `json:"wall_time_micros"`
	// ClockMicros is that record's reading. It is 0 in a snapshot of a release up to 0.3.0.
	ClockMicros int64 `json:"clock_micros,omitempty"`
	// Resets is oldest first, and copies of the state share it. In a snapshot
	// of release 0.3.0 it also has forward steps, which listResets omits.
	Resets []kv.ClockReset `json:"clock_jumps,omitempty"`
	// ClockHistory is zero in a snapshot of an earlier release.
	ClockHistory kv.ClockHistory `json:"clock_history,omitzero"`
	// Restarts is oldest first, and copies of the state share it.
	Restarts []kv.Restart `json:"restarts,omitempty"`
}

func (c *clusterTime) getWallTime() time.Time { return time.UnixMicro(c.WallTimeMicros) }

func (c *clusterTime) getClockTime() time.Time {
	return time.UnixMicro(cmp.Or(c.ClockMicros, c.WallTimeMicros))
}

// getLead takes the version of the last order record.
func (c *clusterTime) getLead(version kv.Version) kv.WallTimeLead {
	return c.ClockHistory.GetLead(c.getWallTime(), time.Duration(version)*time.Microsecond, c.getClockTime())
}

func (c *clusterTime) listResets() []kv.ClockReset {
	return slices.DeleteFunc(slices.Clone(c.Resets), func(reset kv.ClockReset) bool { return !reset.IsSignificant() })
}

// applyReading advances c to the order record at version. previousVersion is 0 for a cluster's first record.
func (c *clusterTime) applyReading(reading clockReading, previousVersion, version kv.Version) {
	wallTime := time.UnixMicro(reading.timeMicros)
	c.ClockHistory.AddReading(time.Duration(version)*time.Microsecond, wallTime)
	switch {
	case previousVersion == 0:
	case reading.kind == readingMonotonic || reading.kind == readingFirstOfTerm:
		wallTime = kv.AdvanceWallTime(c.getWallTime(), time.Duration(version-previousVersion)*time.Microsecond, wallTime)
	case reading.kind == readingRecovery:
		wallTime = kv.AdvanceWallTime(c.getWallTime(), time.Microsecond, wallTime)
	}
	if reading.kind == readingFirstOfTerm && previousVersion != 0 && wallTime.Sub(c.getWallTime()) >= kv.MinRestartPause {
		kept := c.Restarts[max(len(c.Restarts)+1-kv.MaxRestartCount, 0):]
		c.Restarts = append(slices.Clip(kept), kv.Restart{LastVersion: previousVersion, TimeMicros: wallTime.UnixMicro()})
	}
	reset := kv.ClockReset{Version: version, TimeMicros: wallTime.UnixMicro(), PreviousTimeMicros: c.WallTimeMicros}
	if reset.IsSignificant() {
		c.Resets = append(slices.Clip(c.Resets), reset)
	}
	c.WallTimeMicros, c.ClockMicros = reset.TimeMicros, reading.timeMicros
}
