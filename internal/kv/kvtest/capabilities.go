package kvtest

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// NewCapableModel returns an empty store that offers every capability.
func NewCapableModel() *Model {
	m := NewModel()
	m.capabilities = kv.Capabilities{
		Adds: true, Reservations: true, ExactConflictKeys: true, PointClears: true,
		FreshReader: plainReader{m}, BulkReader: plainReader{m}, Splitter: plainReader{m}, Ingester: modelIngester{},
	}
	return m
}

// GetCapabilities implements kv.Store.
func (m *Model) GetCapabilities() kv.Capabilities { return m.capabilities }

// plainReader implements the optional interfaces by their definitions.
type plainReader struct{ store kv.Store }

func (r plainReader) GetFresh(ctx context.Context, keys [][]byte) ([][]byte, kv.ReadVersion, error) {
	at, err := r.store.GetReadVersion(ctx)
	if err != nil {
		return nil, at, err
	}
	values, err := r.store.Get(ctx, at.Version, keys)
	return values, at, err
}

func (r plainReader) GetFreshRanges(ctx context.Context, reads []kv.RangeRead) ([]kv.RangeResult, kv.ReadVersion, error) {
	at, err := r.store.GetReadVersion(ctx)
	if err != nil {
		return nil, at, err
	}
	results, err := r.store.GetRanges(ctx, at.Version, reads)
	return results, at, err
}

func (r plainReader) GetLargeValues(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	return r.store.Get(ctx, version, keys)
}

func (r plainReader) SplitAt(context.Context, [][]byte) error { return nil }

func (r plainReader) WaitUntilSpread(context.Context, [][]byte) {}

const reservationLifetime = 100 * time.Millisecond

type reservation struct {
	id     uint64
	keys   map[string]bool
	expiry time.Duration
}

// reservationList holds the reservations, oldest first.
type reservationList []*reservation

// findBlockedKey returns a key that request writes and that an older reservation holds, or nil.
func (l reservationList) findBlockedKey(request *kv.CommitRequest, storeTime time.Duration) []byte {
	written := slices.Clone(request.WriteKeys)
	for _, mutation := range request.Mutations {
		if !mutation.SkipConflict && (mutation.Kind == kv.KindSet || mutation.Kind == kv.KindClear) {
			written = append(written, mutation.Key)
		}
	}
	if blocked := l.listBlockedKeys(request.ReservationID, written, storeTime); blocked != nil {
		return blocked[0]
	}
	return nil
}

// listBlockedKeys returns those of keys that a reservation older than id, of another series, holds.
func (l reservationList) listBlockedKeys(id uint64, keys [][]byte, storeTime time.Duration) (blocked [][]byte) {
	if i := slices.IndexFunc(l, func(holder *reservation) bool { return holder.id == id }); i >= 0 {
		l = l[:i]
	}
	for _, key := range keys {
		if slices.ContainsFunc(l, func(holder *reservation) bool {
			return storeTime < holder.expiry && !kv.IsSameReservationSeries(holder.id, id) && holder.keys[string(key)]
		}) {
			blocked = append(blocked, key)
		}
	}
	return blocked
}

// reserveInAdvance executes a request with IsReservation.
func (l *reservationList) reserveInAdvance(request *kv.CommitRequest, storeTime time.Duration) (blocked [][]byte) {
	blocked = l.listBlockedKeys(request.ReservationID, request.ReadKeys, storeTime)
	granted := slices.DeleteFunc(slices.Clone(request.ReadKeys), func(key []byte) bool {
		return slices.ContainsFunc(blocked, convertKeyToRange(key).Contains)
	})
	l.reserveKeys(request.ReservationID, granted, storeTime)
	return blocked
}

// listReservableKeys returns those of conflictKeys that the abort of request reserves.
func listReservableKeys(request *kv.CommitRequest, conflictKeys [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(conflictKeys), func(key []byte) bool {
		return !kv.IsReservableRead(request.Adds, slices.IndexFunc(request.ReadKeys, convertKeyToRange(key).Contains))
	})
}

func (l *reservationList) reserveKeys(id uint64, keys [][]byte, storeTime time.Duration) {
	i := slices.IndexFunc(*l, func(holder *reservation) bool { return holder.id == id })
	if i < 0 {
		i = len(*l)
		*l = append(*l, &reservation{id: id, keys: map[string]bool{}})
	}
	holder := (*l)[i]
	for _, key := range keys {
		holder.keys[string(key)] = true
	}
	holder.expiry = storeTime + reservationLifetime
}

func (l *reservationList) release(id uint64) {
	*l = slices.DeleteFunc(*l, func(holder *reservation) bool { return kv.IsReservationEndedBy(holder.id, id) })
}
