//go:build fdb

package fdb

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb/wallclock"
)

const sampleValueSize = headerSize + 16

// WallClock is one machine's calendar clock.
type WallClock struct {
	// MachineName is equal for clients that share the clock, so that it counts once.
	MachineName string
	Now         func() time.Time
}

func encodeClockSample(sample wallclock.Sample) []byte {
	payload := binary.BigEndian.AppendUint64(nil, uint64(sample.WallTime.UnixMicro()))
	return binary.BigEndian.AppendUint64(payload, uint64(sample.StoreTime))
}

func decodeClockSample(value []byte) wallclock.Sample {
	return wallclock.Sample{
		WallTime:  time.UnixMicro(int64(binary.BigEndian.Uint64(value[headerSize:]))),
		StoreTime: time.Duration(binary.BigEndian.Uint64(value[headerSize+8:])),
	}
}

func (s *Store) getSampleKey() string { return sampleKeyPrefix + s.wallClock.MachineName }

// readSampleRows returns the rows of all machines and of currentTimeKey, with valid values.
func (s *Store) readSampleRows(ctx context.Context, version kv.Version) ([]kv.Row, error) {
	results, err := s.readRanges(ctx, version, []kv.RangeRead{
		{Range: kv.PrefixRange([]byte(sampleKeyPrefix))}, {Range: kv.PrefixRange([]byte(currentTimeKey))},
	})
	if err != nil {
		return nil, err
	}
	rows := slices.Concat(results[0].Rows, results[1].Rows)
	for _, row := range rows {
		if err := checkFormat(string(row.Key), row.Value, sampleValueSize); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// loadWallTime reads the samples at a new version and caches the result. Only one goroutine may call it.
func (s *Store) loadWallTime(ctx context.Context) (*wallclock.View, kv.Version, error) {
	poll := wallclock.Poll{StartTime: time.Now(), Samples: map[string]wallclock.Sample{}}
	at, err := s.fetchStoreVersion(ctx)
	if err != nil {
		return nil, 0, err
	}
	rows, err := s.readSampleRows(ctx, at.Version)
	if err != nil {
		return nil, 0, err
	}
	poll.StoreTime, poll.LocalTime, poll.EndTime = at.StoreTime, s.wallClock.Now().Round(0), time.Now()
	for _, row := range rows {
		key := string(row.Key)
		if sample := decodeClockSample(row.Value); key == currentTimeKey {
			poll.PublishedTime = &sample
		} else if key != s.getSampleKey() {
			poll.Samples[key] = sample
		}
	}
	previous := s.wallTime.Load()
	view := wallclock.NewView(previous, poll)
	s.wallTime.Store(view)
	if view.IsReady && (previous == nil || !previous.IsReady) {
		close(s.wallTimeReady)
	}
	return view, at.Version, nil
}

// exchangeClockSamples refreshes the wall time and publishes a sample if one is due.
func (s *Store) exchangeClockSamples(ctx context.Context, lastPublishTime *time.Time) error {
	view, readVersion, err := s.loadWallTime(ctx)
	if err != nil || time.Since(*lastPublishTime) < wallclock.PublishInterval {
		return err
	}
	*lastPublishTime = time.Now()
	request := kv.CommitRequest{ReadVersion: readVersion}
	for _, key := range view.ExpiredKeys {
		request.ReadKeys = append(request.ReadKeys, []byte(key))
		request.Mutations = append(request.Mutations, kv.Clear([]byte(key)))
	}
	return s.runAttempt(ctx, func(transaction foundationdb.Transaction) error {
		if err := s.addRequest(transaction, &request); err != nil {
			return err
		}
		local, current := view.GetSamples()
		s.setStateKey(transaction, s.getSampleKey(), encodeClockSample(local))
		if view.IsComplete {
			s.setStateKey(transaction, currentTimeKey, encodeClockSample(current))
		}
		return transaction.Commit().Get()
	})
}

// ListClockResets implements kv.Store. This adapter does not record the backward steps of its wall time.
func (s *Store) ListClockResets(context.Context, kv.Version) ([]kv.ClockReset, error) {
	return nil, nil
}

// ListRestarts implements kv.Store. FoundationDB reports none.
func (s *Store) ListRestarts(context.Context, kv.Version) ([]kv.Restart, error) { return nil, nil }

// ListIncarnations implements kv.Store. The commands that start one exist only for the built-in store.
func (s *Store) ListIncarnations(context.Context, kv.Version) ([]kv.Incarnation, error) {
	return nil, nil
}
