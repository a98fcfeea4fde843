// Package kvtest holds the test tools of the kv contract: Model, a naive
// in-memory reference store; FaultStore, which injects errors into any store;
// and the suites that every kv.Store must pass.
//
// Everything here works in real time and inside a testing/synctest bubble.
// Model and FaultStore are safe for concurrent use and start no goroutines.
package kvtest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Model is the reference kv.Store. Its own GetRecentReadVersion is never stale;
// NewClient returns a handle whose recent version is.
type Model struct {
	startTime    time.Time
	capabilities kv.Capabilities

	mutex          sync.Mutex
	elapsedOffset  time.Duration
	wallTimeOffset time.Duration
	clockResets    []kv.ClockReset
	clockHistory   kv.ClockHistory
	incarnations   []kv.Incarnation
	// history holds one snapshot per version, in version order. It is never empty.
	history      []*snapshot
	reservations reservationList
}

// NewModel returns an empty store that, like FoundationDB, offers no capability.
func NewModel() *Model { return NewModelAbove(0) }

// NewModelAbove is NewModel for a store whose versions exceed firstVersion, as those of a restored cluster do.
func NewModelAbove(firstVersion kv.Version) *Model {
	now := time.Now()
	first := &snapshot{at: kv.ReadVersion{Version: firstVersion + 1, WallTime: now}, rows: newRowTree()}
	return &Model{startTime: now, history: []*snapshot{first}}
}

// AdvanceStoreTime acts as if duration had elapsed: store time and wall time
// move forward, and versions older than kv.TransactionLifetime expire.
func (m *Model) AdvanceStoreTime(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.elapsedOffset += duration
}

// ShiftClock steps the clock that the wall time follows by kv.AdvanceWallTime.
func (m *Model) ShiftClock(offset time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.appendSnapshot()
	m.wallTimeOffset += offset
}

// ResetWallTime sets the wall time back to the clock, as `lamina clock reset` does.
func (m *Model) ResetWallTime() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	at := &m.appendSnapshot().at
	reset := kv.ClockReset{Version: at.Version, PreviousTimeMicros: at.WallTime.UnixMicro()}
	at.WallTime = m.getClockTime(at.StoreTime)
	at.Lead = m.clockHistory.GetLead(at.WallTime, at.StoreTime, at.WallTime)
	reset.TimeMicros = at.WallTime.UnixMicro()
	if reset.IsSignificant() {
		m.clockResets = append(m.clockResets, reset)
	}
}

// ListClockResets implements kv.Store.
func (m *Model) ListClockResets(ctx context.Context, version kv.Version) ([]kv.ClockReset, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isLater := func(reset kv.ClockReset) bool { return reset.Version > version }
	return slices.DeleteFunc(slices.Clone(m.clockResets), isLater), checkContext(ctx)
}

// StartIncarnation acts as `lamina accept-outdated` does, but changes no row.
func (m *Model) StartIncarnation() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	at := m.appendSnapshot().at
	m.incarnations = append(m.incarnations, kv.Incarnation{
		Version: at.Version, StoreTime: at.StoreTime, ExpiresPositions: true,
	})
}

// ListRestarts implements kv.Store. A Model never pauses.
func (m *Model) ListRestarts(ctx context.Context, _ kv.Version) ([]kv.Restart, error) {
	return nil, checkContext(ctx)
}

// ListIncarnations implements kv.Store.
func (m *Model) ListIncarnations(ctx context.Context, version kv.Version) ([]kv.Incarnation, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isLater := func(incarnation kv.Incarnation) bool { return incarnation.Version > version }
	return slices.DeleteFunc(slices.Clone(m.incarnations), isLater), checkContext(ctx)
}

// ListRows returns the current rows in keyRange.
func (m *Model) ListRows(keyRange kv.Range) []kv.Row {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.history[len(m.history)-1].scanRange(kv.RangeRead{Range: keyRange}).Rows
}

// GetReadVersion implements kv.Store.
func (m *Model) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	if err := checkContext(ctx); err != nil {
		return kv.ReadVersion{}, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.appendSnapshot().at, nil
}

// GetRecentReadVersion implements kv.Store.
func (m *Model) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	return m.GetReadVersion(ctx)
}

// Get implements kv.Store.
func (m *Model) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	return readEach(ctx, m, version, keys, (*snapshot).getValue)
}

// GetRanges implements kv.Store.
func (m *Model) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	return readEach(ctx, m, version, reads, (*snapshot).scanRange)
}

// EstimateSize implements kv.Store. It returns the exact size of the keys and values.
func (m *Model) EstimateSize(ctx context.Context, keyRange kv.Range) (size int64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.history[len(m.history)-1].rows.AscendRange(&kv.Row{Key: keyRange.Begin}, &kv.Row{Key: keyRange.End}, func(row *kv.Row) bool {
		size += int64(len(row.Key) + len(row.Value))
		return true
	})
	return size, checkContext(ctx)
}

func readEach[Input, Output any](ctx context.Context, m *Model, version kv.Version, inputs []Input, read func(*snapshot, Input) Output) ([]Output, error) {
	if err := checkContext(ctx); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index, err := m.findSnapshot(version)
	if err != nil {
		return nil, err
	}
	outputs := make([]Output, len(inputs))
	for i, input := range inputs {
		outputs[i] = read(m.history[index], input)
	}
	return outputs, nil
}

// Commit implements kv.Store.
func (m *Model) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	return m.commit(ctx, request, new(kv.ReadVersion))
}

// commit advances recent, which m.mutex guards, to the commit's own version or
// to that of the newest conflicting write.
func (m *Model) commit(ctx context.Context, request *kv.CommitRequest, recent *kv.ReadVersion) (kv.Versionstamp, error) {
	if err := cmp.Or(request.Validate(m.capabilities), checkContext(ctx)); err != nil {
		return kv.Versionstamp{}, err
	}
	var blockedKey []byte
	defer func() {
		if blockedKey != nil { // Otherwise a retry loop in fake time would never see the reservation expire.
			time.Sleep(time.Millisecond)
		}
	}()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index, err := m.findSnapshot(request.ReadVersion)
	if err != nil {
		return kv.Versionstamp{}, err
	}
	if request.IsReservation {
		*recent = m.history[len(m.history)-1].at
		if blocked := m.reservations.reserveInAdvance(request, m.getStoreTime()); blocked != nil {
			blockedKey = blocked[0]
			return kv.Versionstamp{}, &kv.ConflictError{Keys: blocked}
		}
		return kv.NewVersionstamp(recent.Version, 0), nil
	}
	laterSnapshots := slices.Clone(m.history[index+1:])
	conflictKeys, newest := findConflicts(request, laterSnapshots)
	blockedKey = m.reservations.findBlockedKey(request, m.getStoreTime())
	if blockedKey != nil && slices.ContainsFunc(request.ReadKeys, convertKeyToRange(blockedKey).Contains) {
		conflictKeys = append(conflictKeys, blockedKey)
	}
	if len(conflictKeys) > 0 || blockedKey != nil {
		if newest.Version > recent.Version {
			*recent = newest
		}
		if request.ReservationID != 0 && m.capabilities.Reservations {
			m.reservations.reserveKeys(request.ReservationID, listReservableKeys(request, conflictKeys), m.getStoreTime())
		}
		return kv.Versionstamp{}, &kv.ConflictError{Keys: conflictKeys}
	}
	m.reservations.release(request.ReservationID)
	next := m.appendSnapshot()
	stamp := kv.NewVersionstamp(next.at.Version, 0)
	next.applyRequest(request, stamp, laterSnapshots)
	if request.ChangesMetadata {
		next.at.MetadataVersion = next.at.Version
	}
	*recent = next.at
	return stamp, nil
}

func (m *Model) getStoreTime() time.Duration {
	return time.Since(m.startTime) + m.elapsedOffset
}

func (m *Model) getClockTime(storeTime time.Duration) time.Time {
	return m.startTime.Add(storeTime + m.wallTimeOffset)
}

// appendSnapshot adds a version with unchanged rows and drops expired versions.
func (m *Model) appendSnapshot() *snapshot {
	last := m.history[len(m.history)-1]
	next := &snapshot{at: last.at, rows: last.rows}
	next.at.Version++
	next.at.StoreTime = m.getStoreTime()
	elapsed := next.at.StoreTime - last.at.StoreTime
	clockTime := m.getClockTime(next.at.StoreTime)
	next.at.WallTime = kv.AdvanceWallTime(last.at.WallTime, elapsed, clockTime)
	m.clockHistory.AddReading(next.at.StoreTime, clockTime)
	next.at.Lead = m.clockHistory.GetLead(next.at.WallTime, next.at.StoreTime, clockTime)
	m.history = append(m.history, next)
	for next.at.StoreTime-m.history[0].at.StoreTime > kv.TransactionLifetime {
		m.history[0] = nil
		m.history = m.history[1:]
	}
	return next
}

// findSnapshot returns the index of version in m.history.
func (m *Model) findSnapshot(version kv.Version) (int, error) {
	oldest := m.history[0].at.Version
	if version == 0 || version >= oldest+kv.Version(len(m.history)) {
		return 0, fmt.Errorf("%w: version %d did not come from a ReadVersion", kv.ErrInvalidRequest, version)
	}
	if version < oldest || m.getStoreTime()-m.history[version-oldest].at.StoreTime > kv.TransactionLifetime {
		return 0, kv.ErrVersionTooOld
	}
	return int(version - oldest), nil
}

func checkContext(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", kv.ErrUnavailable, err)
	}
	return nil
}
