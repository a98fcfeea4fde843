//go:build fdb

package fdb

import (
	"context"
	"encoding/binary"
	"log/slog"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"
	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// clockStepDelay is the version count, normally 250 ms, from a step's commit
	// until it takes effect. Clients poll more often than that, so they know the
	// store time of a new version without reading clockKey.
	clockStepDelay    kv.Version = 250_000
	clockPollInterval            = 100 * time.Millisecond

	minClockStep = 250 * time.Millisecond
	// maxClockStep discards the time of an outage. Of the steps that take effect in
	// any interval, at most two were measured before it, so store time gains at
	// most 2*maxClockStep on real time, however long the interval is.
	maxClockStep = 500 * time.Millisecond
	// clockTakeoverDelay lets one client commit step after step. Each change of
	// client loses the time between a step and the next client's poll.
	clockTakeoverDelay = time.Second

	clockValueSize = headerSize + 16
)

// clockStep is the value of clockKey. The zero value stands for an absent key.
type clockStep struct {
	commitVersion  kv.Version
	previous, next time.Duration
}

func decodeClockStep(value []byte) clockStep {
	return clockStep{
		commitVersion: decodeCommitVersion(value),
		previous:      time.Duration(binary.BigEndian.Uint64(value[headerSize:])),
		next:          time.Duration(binary.BigEndian.Uint64(value[headerSize+8:])),
	}
}

func (c clockStep) getStoreTime(version kv.Version) time.Duration {
	if version < c.commitVersion+clockStepDelay {
		return c.previous
	}
	return c.next
}

// clockBaseline records that the step to storeTime was measured no later than
// localTime. Measuring from there counts no real interval twice, whichever
// clients commit the steps.
type clockBaseline struct {
	storeTime time.Duration
	localTime time.Time
	// stepInterval is the time after localTime at which this client steps.
	stepInterval time.Duration
}

// pollCluster calls poll every clockPollInterval until ctx ends.
func pollCluster(ctx context.Context, logger *slog.Logger, poll func(context.Context) error) {
	ticker := time.NewTicker(clockPollInterval)
	defer ticker.Stop()
	logLimiter := rate.Sometimes{Interval: 10 * time.Second}
	for {
		pollContext, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
		err := poll(pollContext)
		cancel()
		if code := getErrorCode(err); err != nil && ctx.Err() == nil && code != codeNotCommitted && code != codeTransactionTooOld {
			logLimiter.Do(func() {
				logger.Warn("cannot update a clock; check the FoundationDB cluster's status", "error", err)
			})
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// advanceClock refreshes the cached state and commits a step if one is due.
func (s *Store) advanceClock(ctx context.Context, baseline *clockBaseline) error {
	at, err := s.fetchClusterVersion(ctx)
	if err != nil {
		return err
	}
	current, err := s.loadState(ctx, at)
	if err != nil {
		return err
	}
	now, storeTime := time.Now(), current.clock.next
	if baseline.storeTime != storeTime {
		*baseline = clockBaseline{storeTime, now, clockTakeoverDelay}
	}
	elapsed := now.Sub(baseline.localTime)
	if elapsed < baseline.stepInterval {
		return nil
	}
	if current.clock.getStoreTime(at.version) != storeTime {
		// The last step is still pending, because an idle cluster's version
		// advances only every 2 s. An empty commit advances it now.
		_, err := s.Commit(ctx, &kv.CommitRequest{ReadVersion: at.version})
		return err
	}
	next := storeTime + min(elapsed, maxClockStep)
	if err := s.commitClockStep(ctx, at.version, storeTime, next); err != nil {
		return err
	}
	*baseline = clockBaseline{next, now, minClockStep}
	return nil
}

// commitClockStep fails if another step committed after readVersion.
func (s *Store) commitClockStep(ctx context.Context, readVersion kv.Version, previous, next time.Duration) error {
	return s.runAttempt(ctx, func(transaction foundationdb.Transaction) error {
		transaction.SetReadVersion(int64(readVersion))
		if err := transaction.AddReadConflictKey(s.encodeKey([]byte(clockKey))); err != nil {
			return err
		}
		payload := binary.BigEndian.AppendUint64(nil, uint64(previous))
		s.setStateKey(transaction, clockKey, binary.BigEndian.AppendUint64(payload, uint64(next)))
		return transaction.Commit().Get()
	})
}
