package token

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// lifetime.go assumes that wall time advances almost as fast as store time. After a kv.ClockReset,
// or a step back on FoundationDB, Admit accepts an old date for longer. So a time bucket that has expired by
// store time is retained, and read, until it has expired by wall time too.
const (
	// RetentionUpdateInterval is how often UpdateRetention must run.
	RetentionUpdateInterval = clockMargin / 2
	// wallLifetime is below BucketSpan, so that a small step retains nothing.
	wallLifetime = BucketSpan - clockMargin/2
	// sampleTolerance keeps the drift between the two clocks from causing writes.
	sampleTolerance = 10 * time.Second
	// maxRetention bounds the store time for which an expired bucket takes space and reads.
	maxRetention = 24 * time.Hour
)

// Retention holds the time buckets that have not expired by both clocks, oldest first.
//
//	value = format version, (bucket number (4), Unix milliseconds (8))*
type Retention []bucketSample

// bucketSample holds the wall time at which a bucket ends, by the latest clock that the store had during it.
type bucketSample struct {
	number  uint32
	endTime time.Time
}

const bucketSampleSize = 12

func getBucketStart(number uint32) time.Duration {
	return time.Duration(number/numbersPerBucket-1) * BucketSpan
}

func (s bucketSample) getExpiry() time.Duration { return getBucketStart(s.number) + MaxLifetime }

// getRemainingWallTime returns the time until the bucket expires by wall time.
func (s bucketSample) getRemainingWallTime(at kv.ReadVersion) time.Duration {
	remaining := s.endTime.Add(wallLifetime).Sub(getLatestWallTime(at))
	if remaining <= 0 {
		remaining += at.Lead.OverConfirmed // A wall time that is ahead expires nothing.
	}
	return remaining
}

// isRetained reports whether the bucket has expired by store time, but not by wall time.
func (s bucketSample) isRetained(at kv.ReadVersion) bool {
	return at.StoreTime >= s.getExpiry() && s.getRemainingWallTime(at) > 0
}

// isObsolete reports whether the bucket has expired by both clocks, or would be retained for more than maxRetention.
// The latter needs the store to have run for the bucket's lifetime: a forced recovery's jump of store time does not count.
func (s bucketSample) isObsolete(at kv.ReadVersion, incarnations []kv.Incarnation) bool {
	if remaining := s.getRemainingWallTime(at); remaining < max(s.getExpiry()+maxRetention-at.StoreTime, MaxLifetime) {
		return at.StoreTime >= s.getExpiry() && remaining <= 0
	}
	// The last update before the expiry removes the sample, so that no lookup reads the bucket after it.
	return getBucketStart(s.number) <= kv.SubtractRunningTime(at.StoreTime, MaxLifetime-RetentionUpdateInterval, incarnations)
}

// ReadRetention returns the Retention that is stored at version.
func ReadRetention(ctx context.Context, store kv.Store, version kv.Version) (retention Retention, err error) {
	values, err := store.Get(ctx, version, [][]byte{keys.TokenRetention()})
	if err != nil || values[0] == nil {
		return nil, err
	}
	return DecodeRetention(values[0])
}

// DecodeRetention decodes the value of keys.TokenRetention.
func DecodeRetention(value []byte) (retention Retention, err error) {
	if len(value)%bucketSampleSize != 1 || value[0] > formatVersion {
		return nil, keys.LocateError(corruption.ErrCorrupt, keys.TokenRetention())
	}
	for sample := range slices.Chunk(value[1:], bucketSampleSize) {
		retention = append(retention, bucketSample{binary.BigEndian.Uint32(sample), time.UnixMilli(int64(binary.BigEndian.Uint64(sample[4:])))})
	}
	return retention, nil
}

// UpdateRetention samples the wall time for the current bucket, and for one that starts before
// the next run. It writes only for a new bucket, after a forward step, or after an expiry.
func UpdateRetention(ctx context.Context, transaction *kv.Transaction) error {
	at := transaction.At
	stored, err := ReadRetention(ctx, transaction.Store, at.Version)
	if err != nil {
		return err
	}
	incarnations, err := transaction.Store.ListIncarnations(ctx, at.Version)
	if err != nil {
		return err
	}
	retention := slices.DeleteFunc(slices.Clone(stored), func(sample bucketSample) bool { return sample.isObsolete(at, incarnations) })
	for _, storeTime := range [...]time.Duration{at.StoreTime, at.StoreTime + 2*RetentionUpdateInterval} {
		number := getBucketNumber(storeTime)
		endTime := getLatestWallTime(at).Add(getBucketStart(number) + BucketSpan - at.StoreTime)
		i, isFound := slices.BinarySearchFunc(retention, number, func(sample bucketSample, number uint32) int { return cmp.Compare(sample.number, number) })
		if !isFound {
			retention = slices.Insert(retention, i, bucketSample{number, endTime})
		} else if endTime.Sub(retention[i].endTime) > sampleTolerance {
			retention[i].endTime = endTime
		}
	}
	if slices.Equal(retention, stored) {
		return nil
	}
	value := []byte{formatVersion}
	for _, sample := range retention {
		value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(value, sample.number), uint64(sample.endTime.UnixMilli()))
	}
	transaction.Request.ReadKeys = append(transaction.Request.ReadKeys, keys.TokenRetention())
	transaction.Write(kv.Set(keys.TokenRetention(), value))
	return nil
}

func (r Retention) appendRetainedNumbers(numbers []uint32, at kv.ReadVersion) []uint32 {
	for _, sample := range r {
		if sample.isRetained(at) {
			numbers = append(numbers, sample.number)
		}
	}
	return numbers
}

// GetMaxRecordAge returns the store time since the oldest record that a lookup can find.
func (r Retention) GetMaxRecordAge(at kv.ReadVersion) time.Duration {
	if numbers := r.appendRetainedNumbers(nil, at); numbers != nil {
		return at.StoreTime - getBucketStart(numbers[0])
	}
	return MaxLifetime
}

// AppendExpiredRanges appends the parts of GetExpiredRange that are not retained.
func (r Retention) AppendExpiredRanges(ranges []kv.Range, shard uint8, at kv.ReadVersion) []kv.Range {
	remaining := GetExpiredRange(shard, at.StoreTime)
	for _, number := range r.appendRetainedNumbers(nil, at) {
		ranges = append(ranges, kv.Range{Begin: remaining.Begin, End: keys.TokensBefore(shard, number).End})
		remaining.Begin = keys.TokensBefore(shard, number+1).End
	}
	return append(ranges, remaining)
}

// loadedRetention is a Retention that was read while bucketNumber was current.
type loadedRetention struct {
	Retention
	bucketNumber uint32
}

// LoadRetention must precede GetKeys for an attempt at the given version. It reads the store
// only if Probe has not run in this time bucket or the previous one, as after a start or a pause.
func (l *Layout) LoadRetention(ctx context.Context, store kv.Store, at kv.ReadVersion) error {
	// A bucket's sample is final a whole bucket before it can be retained.
	loaded := l.retention.Load()
	if at.StoreTime < MaxLifetime || (loaded != nil && loaded.bucketNumber+numbersPerBucket >= getBucketNumber(at.StoreTime)) {
		return nil
	}
	return l.reloadRetention(ctx, store, at)
}

func (l *Layout) reloadRetention(ctx context.Context, store kv.Store, at kv.ReadVersion) error {
	retention, err := ReadRetention(ctx, store, at.Version)
	if err != nil {
		return err
	}
	loaded := &loadedRetention{retention, getBucketNumber(at.StoreTime)}
	for { // A slow read must not replace that of a later bucket.
		previous := l.retention.Load()
		if (previous != nil && previous.bucketNumber > loaded.bucketNumber) || l.retention.CompareAndSwap(previous, loaded) {
			return nil
		}
	}
}
