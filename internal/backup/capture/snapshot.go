package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

const (
	maxSnapshotPartCount = 256
	pageBytes            = 256 << 10
	// A node copies at these rates. A first or requested snapshot is urgent, as the present may not be restorable without it.
	routineBytesPerSecond = 8 << 20
	urgentBytesPerSecond  = 32 << 20
	// uploadTimeout ends a write to a location that does not answer.
	uploadTimeout = 5 * time.Minute
	// pageReadTimeout ends a read that the store's client would retry for ever, so that the status reports it.
	pageReadTimeout = staleLag

	// A snapshot is due when the log since the last one is logToSnapshotRatio times its size.
	// A restore then reads at most three times the data, and snapshots add at most half to the log.
	logToSnapshotRatio = 2
	minLogBytes        = 64 << 20
	// Nothing expires without a newer snapshot, so one is also due by age.
	minSnapshotInterval = 10 * time.Minute
	maxSnapshotInterval = 24 * time.Hour

	outvoteCheckInterval = 10 * time.Second
)

// snapshotPart is the job that copies one key range.
type snapshotPart struct {
	ChainID   string
	Begin     kv.Version
	IsUrgent  bool `json:",omitempty"`
	Index     int
	Remaining kv.Range
	FileCount int `json:",omitempty"`
	// Failure says why the next page has not been read and confirmed since the version FailingSince. It is empty after a success.
	Failure      string     `json:",omitempty"`
	FailingSince kv.Version `json:",omitempty"`
}

func (s *State) isCopyingUrgently() bool { return s.Copying != nil && s.Copying.IsUrgent }

// RequestSnapshot has the running chain start an urgent snapshot. It replaces a routine one that is in progress, and follows an urgent one.
func RequestSnapshot(transaction *kv.Transaction) {
	transaction.Write(kv.Set(keys.SnapshotRequest(), []byte{}))
}

// updateOutvotedSpanCount leaves state unchanged if the store does not answer, since the log must not wait for it.
func (c *coordinator) updateOutvotedSpanCount(ctx context.Context, state *State) (hasNewCount bool) {
	if time.Since(c.outvoteCheckTime) < outvoteCheckInterval {
		return false
	}
	c.outvoteCheckTime = time.Now()
	spanCounts, err := c.config.Feed.CountOutvotedSpans(ctx)
	if err != nil {
		return false
	}
	for name, spanCount := range spanCounts {
		hasNewCount = hasNewCount || spanCount != state.OutvotedSpanCounts[name]
	}
	state.OutvotedSpanCounts = spanCounts
	return hasNewCount
}

// scheduleSnapshot queues the parts. Their jobs start after transaction commits, so every page is newer than the log's end.
func (c *coordinator) scheduleSnapshot(transaction *kv.Transaction, state *State, isUrgent bool) error {
	state.Copying, state.LogBytes = &copyProgress{Begin: state.Chain.Version, IsUrgent: isUrgent}, 0
	clearPrefixes(transaction, keys.SnapshotRequest(), keys.SnapshotJobPrefix(), keys.SnapshotFilePrefix())
	for index, keyRange := range jobs.DivideRange(kv.Range{End: kv.MaxKey}, c.config.Feed.ListBoundaries(), maxSnapshotPartCount) {
		part := snapshotPart{ChainID: state.Chain.ID, Begin: state.Copying.Begin, IsUrgent: isUrgent, Index: index, Remaining: keyRange}
		if err := jobs.Add(transaction, keys.AppendOrdinals(keys.SnapshotJobPrefix(), index), part); err != nil {
			return err
		}
	}
	return nil
}

// superviseSnapshot starts a snapshot that is due, or records that all parts are copied.
func (c *coordinator) superviseSnapshot(ctx context.Context, transaction *kv.Transaction, state *State) error {
	request, err := transaction.Get(ctx, keys.SnapshotRequest())
	age := state.Chain.LatestTime.Time().Sub(state.SnapshotTime.Time())
	isLogLong := state.LogBytes >= max(minLogBytes, logToSnapshotRatio*state.SnapshotBytes)
	isDue := state.LogBytes > 0 && age >= minSnapshotInterval && (isLogLong || age >= min(maxSnapshotInterval, state.Retention))
	switch {
	case err != nil:
		return err
	case request[0] != nil && !state.isCopyingUrgently():
		return c.scheduleSnapshot(transaction, state, true)
	case state.Copying == nil && isDue:
		return c.scheduleSnapshot(transaction, state, false)
	case state.Copying == nil || state.Copying.End != 0:
		return nil
	}
	// Outside the read set: only the coordinator adds parts, and their lease renewals must not abort it.
	isCopying, err := jobs.IsAnyQueued(ctx, kv.NewTransaction(transaction.Store, transaction.At), keys.SnapshotJobPrefix())
	if err == nil && !isCopying {
		state.Copying = &copyProgress{Begin: state.Copying.Begin, IsUrgent: state.Copying.IsUrgent, End: transaction.At.Version}
	}
	return err
}

// publishSnapshot makes a snapshot restorable from the chain's latest time, which follows all its pages.
func (c *coordinator) publishSnapshot(ctx context.Context, state *State) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	files, err := jobs.ListResults[archive.File](ctx, c.config.Store, keys.SnapshotFilePrefix())
	if err != nil {
		return err
	}
	if err := c.lease.Confirm(ctx); err != nil {
		return err
	}
	snapshot := archive.Snapshot{Time: state.Chain.LatestTime, Begin: state.Copying.Begin, Version: state.Chain.Version}
	state.Copying, state.SnapshotTime, state.SnapshotBytes = nil, snapshot.Time, 0
	for _, file := range files {
		state.SnapshotBytes += file.Size
	}
	if state.Chain.FirstTime == 0 {
		state.Chain.FirstTime = snapshot.Time
	}
	return archive.WriteSnapshot(ctx, archive.RequireChain(c.config.Location, state.Chain.ID), state.Chain.ID, snapshot, files)
}

// copyPart copies the next file of a part.
func (r *Runner) copyPart(ctx context.Context, lease *jobs.Lease[snapshotPart]) error {
	part := lease.State
	if err := r.CheckSharedLocation(ctx, part.ChainID); err != nil {
		return err
	}
	writer := archive.NewWriter(archive.RequireChain(r.config.Location, part.ChainID), archive.GetRangePrefix(part.ChainID, part.Begin))
	// On a slow store a file ends early, or a series of node failures could each discard all progress.
	deadline := time.Now().Add(2 * archive.MaxFileBytes / pageBytes * part.getPageInterval())
	for !part.Remaining.IsEmpty() && !writer.IsFull() && time.Now().Before(deadline) {
		if err := r.copyPage(ctx, &part, writer); err != nil {
			return err
		}
		if part.Failure != "" {
			break
		}
	}
	uploadContext, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	files, err := writer.Flush(uploadContext)
	if err != nil {
		return err
	}
	recordFile := func(*kv.Transaction) error { return nil }
	if len(files) > 0 {
		r.metrics.writtenBytes.WithLabelValues("snapshot").Add(float64(files[0].Size))
		key := keys.AppendOrdinals(keys.SnapshotFilePrefix(), part.Index, part.FileCount)
		recordFile = func(transaction *kv.Transaction) error { return metadata.WriteValue(transaction, key, files[0]) }
		part.FileCount++
	}
	if part.Remaining.IsEmpty() {
		return lease.Finish(ctx, recordFile)
	}
	if err := lease.Save(ctx, part, recordFile); err != nil || part.Failure == "" {
		return err
	}
	return errors.New(part.Failure) // Another node may reach more replicas.
}

// copyPage reads one page at a new version, and waits for its share of the rate.
// If the read fails, or the other replicas do not confirm the page, it sets part.Failure instead.
func (r *Runner) copyPage(ctx context.Context, part *snapshotPart, writer *archive.Writer) error {
	startTime := time.Now()
	var page kv.RangeResult
	var firstVersion, version kv.Version
	readContext, cancel := context.WithTimeout(ctx, pageReadTimeout)
	defer cancel()
	err := jobs.RunTransaction(readContext, r.config.Store, kv.PriorityBackground, func(transaction *kv.Transaction) (err error) {
		page, err = transaction.GetRange(readContext, kv.RangeRead{Range: part.Remaining, ByteLimit: pageBytes})
		firstVersion, version = cmp.Or(firstVersion, transaction.At.Version), transaction.At.Version
		return err
	})
	if err != nil && firstVersion == 0 {
		return err
	} else if err != nil {
		part.setFailure(fmt.Errorf("reading a page failed: %w", err), firstVersion)
		return ctx.Err()
	}
	copied := part.Remaining
	if page.More {
		copied.End = kv.KeyAfter(page.Rows[len(page.Rows)-1].Key)
	}
	if err := r.confirmRows(ctx, version, copied, page.Rows); err != nil {
		part.setFailure(err, version)
		return ctx.Err()
	}
	part.Failure, part.FailingSince = "", 0
	for _, row := range page.Rows {
		if keys.IsBackedUp(row.Key) {
			writer.AddRow(row.Key, row.Value)
		}
	}
	part.Remaining.Begin = copied.End
	if page.More {
		wait.Sleep(ctx, part.getPageInterval()-time.Since(startTime))
	}
	return nil
}

// confirmRows accepts disputed rows only if the backup would otherwise restore no present row at all.
func (r *Runner) confirmRows(ctx context.Context, version kv.Version, keyRange kv.Range, rows []kv.Row) error {
	confirmationError := r.config.Feed.ConfirmRows(ctx, version, keyRange, rows)
	if !errors.Is(confirmationError, kv.ErrDisputed) {
		return confirmationError
	}
	status, err := GetStatus(ctx, r.config.Store)
	if err != nil || status.Chain == nil || (status.Chain.FirstTime != 0 && !status.IsInGap()) {
		return errors.Join(confirmationError, err)
	}
	r.config.Logger.Error("the backup has no usable snapshot, so its next one has rows that may be wrong", "cause", confirmationError)
	return nil
}

func (p *snapshotPart) setFailure(cause error, version kv.Version) {
	p.Failure, p.FailingSince = fmt.Sprintf("%.*s", maxFailureLength, cause), cmp.Or(p.FailingSince, version)
}

func (p *snapshotPart) getPageInterval() time.Duration {
	if p.IsUrgent {
		return time.Second * pageBytes / urgentBytesPerSecond
	}
	return time.Second * pageBytes / routineBytesPerSecond
}
