//go:build fdb

package fdb

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Wall time decides when items expire, so it must not follow one fast clock. Each
// machine publishes samples of its clock. Every client derives a lower bound on
// each machine's clock from them, and selects one with selectWallTime.
const (
	samplePublishInterval = time.Second
	// These ages are in store time, so an outage leaves every sample in place for
	// the first machine that returns.
	maxLiveSampleAge = 10 * time.Second
	maxSampleAge     = 10 * time.Minute

	// minMedianClockCount is the fewest clocks whose median excludes one faulty clock.
	minMedianClockCount = 3

	sampleValueSize = headerSize + 16
)

// WallClock is one machine's calendar clock.
type WallClock struct {
	// MachineName is equal for clients that share the clock, so that it counts once.
	MachineName string
	Now         func() time.Time
}

// clockSample states that a clock had reached wallTime by a version with storeTime.
type clockSample struct {
	wallTime  time.Time
	storeTime time.Duration
}

func decodeClockSample(value []byte) clockSample {
	return clockSample{
		wallTime:  time.UnixMicro(int64(binary.BigEndian.Uint64(value[headerSize:]))),
		storeTime: time.Duration(binary.BigEndian.Uint64(value[headerSize+8:])),
	}
}

// clockEstimate is what a client knows of one machine's clock.
type clockEstimate struct {
	sample     clockSample
	lowerBound time.Time
}

// wallTimeView is immutable. Its estimates and wallTime apply at loadTime, of which
// only the monotonic reading is used.
type wallTimeView struct {
	loadTime    time.Time
	wallTime    time.Time
	lag         time.Duration
	storeTime   time.Duration
	estimates   map[string]clockEstimate // by key
	expiredKeys [][]byte
}

// getWallTime returns the wall time of a version with storeTime. If this machine was
// frozen and its monotonic clock stopped, only store time shows how long that lasted.
func (v *wallTimeView) getWallTime(storeTime time.Duration) time.Time {
	return v.wallTime.Add(max(time.Since(v.loadTime), storeTime-v.storeTime-2*maxClockStep))
}

// selectWallTime returns the lower median of the live clocks. If they are too few,
// it returns the earliest of all clocks, since a late expiry loses no data, and how far
// that lags behind the latest live one.
func selectWallTime(estimates map[string]clockEstimate, storeTime time.Duration) (wallTime time.Time, lag time.Duration) {
	var allTimes, liveTimes []time.Time
	for _, estimate := range estimates {
		allTimes = append(allTimes, estimate.lowerBound)
		if storeTime-estimate.sample.storeTime <= maxLiveSampleAge {
			liveTimes = append(liveTimes, estimate.lowerBound)
		}
	}
	if len(liveTimes) < minMedianClockCount {
		earliest := slices.MinFunc(allTimes, time.Time.Compare)
		return earliest, slices.MaxFunc(liveTimes, time.Time.Compare).Sub(earliest) // The local clock is live.
	}
	slices.SortFunc(liveTimes, time.Time.Compare)
	return liveTimes[(len(liveTimes)-1)/2], 0
}

func (s *Store) getSampleKey() string { return sampleKeyPrefix + s.wallClock.MachineName }

// loadWallTime reads the samples at a version and caches the result.
func (s *Store) loadWallTime(ctx context.Context, at kv.ReadVersion) (*wallTimeView, error) {
	results, err := s.GetRanges(ctx, at.Version, []kv.RangeRead{{Range: kv.PrefixRange([]byte(sampleKeyPrefix))}})
	if err != nil {
		return nil, err
	}
	previous := s.wallTime.Load()
	localSample := clockSample{s.wallClock.Now().Round(0), at.StoreTime}
	view := &wallTimeView{loadTime: time.Now(), storeTime: at.StoreTime, estimates: map[string]clockEstimate{}}
	for _, row := range results[0].Rows {
		key := string(row.Key)
		if err := checkFormat(key, row.Value, sampleValueSize); err != nil {
			return nil, err
		}
		sample := decodeClockSample(row.Value)
		age := at.StoreTime - sample.storeTime
		if age > maxSampleAge {
			view.expiredKeys = append(view.expiredKeys, row.Key)
			continue
		}
		// Store time can gain two steps on real time.
		lowerBound := sample.wallTime.Add(max(0, age-2*maxClockStep))
		if previous != nil && previous.estimates[key].sample == sample {
			lowerBound = previous.estimates[key].lowerBound.Add(view.loadTime.Sub(previous.loadTime))
		}
		view.estimates[key] = clockEstimate{sample, lowerBound}
	}
	view.estimates[s.getSampleKey()] = clockEstimate{localSample, localSample.wallTime}
	view.wallTime, view.lag = selectWallTime(view.estimates, at.StoreTime)
	s.wallTime.CompareAndSwap(previous, view)
	return view, nil
}

// exchangeClockSamples refreshes the wall time and publishes a sample if one is due.
func (s *Store) exchangeClockSamples(ctx context.Context, lastPublishTime *time.Time) error {
	localTime := s.wallClock.Now() // Read before the version, as clockSample requires.
	at, err := s.GetReadVersion(ctx)
	if err != nil {
		return err
	}
	view, err := s.loadWallTime(ctx, at)
	if err != nil || time.Since(*lastPublishTime) < samplePublishInterval {
		return err
	}
	*lastPublishTime = time.Now()
	return s.commitClockSample(ctx, at.Version, clockSample{localTime, at.StoreTime}, view.expiredKeys)
}

func (s *Store) commitClockSample(ctx context.Context, readVersion kv.Version, sample clockSample, expiredKeys [][]byte) error {
	request := kv.CommitRequest{ReadVersion: readVersion, ReadKeys: expiredKeys}
	for _, key := range expiredKeys {
		request.Mutations = append(request.Mutations, kv.Clear(key))
	}
	return s.runAttempt(ctx, func(transaction foundationdb.Transaction) error {
		if err := s.addRequest(transaction, &request); err != nil {
			return err
		}
		payload := binary.BigEndian.AppendUint64(nil, uint64(sample.wallTime.UnixMicro()))
		s.setStateKey(transaction, s.getSampleKey(), binary.BigEndian.AppendUint64(payload, uint64(sample.storeTime)))
		return transaction.Commit().Get()
	})
}
