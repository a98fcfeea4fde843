package wallclock

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// RestoreMargin covers small clock errors, and the 100 s that each recovery skips. A version is about a microsecond.
	RestoreMargin = 24 * time.Hour
	// maxBackupAge bounds the work of a running fdbbackup, which visits each skipped second.
	maxBackupAge = 365 * 24 * time.Hour
	// maxPublishedTimeAge is the store time within which a running machine renews the published time.
	maxPublishedTimeAge = 2 * PublishInterval
)

// Backup holds the clock samples of restored data.
type Backup struct {
	// Version is the commit version of the latest of Samples.
	Version kv.Version
	Samples []Sample
	// PublishedTime is nil in the data of releases before 0.3.0.
	PublishedTime *Sample
}

// GetMinRestoredVersion returns RestoreMargin above the version that the source would have at now,
// so the result does not depend on which of its backups this is.
func (b Backup) GetMinRestoredVersion(now time.Time) kv.Version {
	var age time.Duration
	if len(b.Samples) > 0 {
		age = min(max(0, now.Sub(b.getWallTime())), maxBackupAge)
	}
	return b.Version + kv.Version((age + RestoreMargin).Microseconds())
}

// getWallTime returns the source's current time at b.Version.
func (b Backup) getWallTime() time.Time {
	var storeTime time.Duration
	for _, sample := range b.Samples {
		storeTime = max(storeTime, sample.StoreTime)
	}
	if b.PublishedTime != nil {
		return getLaterTime(b.PublishedTime.getLowerBound(storeTime), b.getRestartedClockTime(storeTime))
	}
	var times []time.Time
	for _, sample := range b.Samples {
		times = append(times, sample.getLowerBound(storeTime))
	}
	return getLowerMedian(times)
}

// getRestartedClockTime returns the earliest of the clocks that ran on without renewing b.PublishedTime,
// or the zero time. A client that starts after an outage does so until the stopped machines' samples are
// no longer live, and store time omits the outage.
func (b Backup) getRestartedClockTime(storeTime time.Duration) time.Time {
	var times []time.Time
	for _, sample := range b.Samples {
		if sample.StoreTime-b.PublishedTime.StoreTime > maxPublishedTimeAge {
			times = append(times, sample.getLowerBound(storeTime))
		}
	}
	if len(times) == 0 {
		return time.Time{}
	}
	return slices.MinFunc(times, time.Time.Compare)
}
