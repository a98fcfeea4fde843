package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/bench/digest"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const (
	recordPollInterval = 100 * time.Millisecond
	shardPollInterval  = 250 * time.Millisecond
	// A busy shard is polled more often, since a large response delays the other packets of both machines.
	targetResponseSize = 128 << 10
	// After a response of this size more records are likely, so the consumer polls again at once.
	backlogResponseSize = 512 << 10
)

// streamPosition is the end of a stream before the first payment.
type streamPosition struct {
	ARN    string
	Shards []shardPosition // the open shards
}

type shardPosition struct{ ID, Iterator string }

// shardState tracks a shard that was open at the start of the run, or descends from one.
type shardState struct {
	shardPosition
	owner    int // generator index
	parent   *shardState
	hasChild bool
	checker  *chainChecker // set when this generator starts to consume the shard
	finished bool
}

type shardResult struct {
	shard   *shardState
	changes *digest.Digest
	err     error
}

func (g *generator) getStreamPosition(ctx context.Context, table tableID) (streamPosition, error) {
	description, err := g.client.DescribeTable(ctx, g.tableNames[table])
	if err != nil {
		return streamPosition{}, err
	}
	position := streamPosition{ARN: description.LatestStreamArn}
	shards, err := g.client.ListShards(ctx, position.ARN, "")
	if err != nil {
		return position, err
	}
	// A shard can split between two pages of the listing; its descendants are then found by lineage.
	covered := map[string]bool{}
	for _, shard := range shards {
		covered[shard.ID] = covered[shard.ParentID] || shard.SequenceNumberRange.EndingSequenceNumber == ""
		if covered[shard.ID] && !covered[shard.ParentID] {
			position.Shards = append(position.Shards, shardPosition{ID: shard.ID})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for index := range position.Shards {
		group.Go(func() (err error) {
			shard := &position.Shards[index]
			shard.Iterator, err = g.client.GetShardIterator(ctx, position.ARN, shard.ID, "LATEST")
			return err
		})
	}
	return position, group.Wait()
}

// consumeStream reads this generator's shards from position until g.writesFinished
// is set and no record remains. It returns the new images minus the old images.
func (g *generator) consumeStream(ctx context.Context, table tableID, position streamPosition) (*digest.Digest, error) {
	var consumers sync.WaitGroup
	defer consumers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	shards := map[string]*shardState{}
	for index, shard := range position.Shards {
		// The offset gives the first shards of the two streams to different generators.
		owner := (index + int(table)*g.config.GeneratorCount/2) % g.config.GeneratorCount
		shards[shard.ID] = &shardState{shardPosition: shard, owner: owner}
	}
	var changes digest.Digest
	results := make(chan shardResult)
	for runningCount, lastListedID := 0, ""; ; {
		isFinalListing := g.writesFinished.Load()
		listing, err := g.client.ListShards(ctx, position.ARN, lastListedID)
		if err != nil {
			return nil, err
		}
		if len(listing) > 0 {
			lastListedID = listing[len(listing)-1].ID // A later shard has a higher id.
		}
		assignChildShards(shards, listing, g.config.GeneratorCount)
		for _, shard := range shards {
			if !shard.prepareToConsume(table, g.config.GeneratorIndex) {
				continue
			}
			runningCount++
			consumers.Go(func() {
				shardChanges, err := g.consumeShard(ctx, position.ARN, shard)
				select {
				case results <- shardResult{shard, shardChanges, err}:
				case <-ctx.Done():
				}
			})
		}
		if isFinalListing && runningCount == 0 {
			return &changes, nil
		}
		// Shards that end together share one listing.
		for timeout, waiting := shardPollInterval, true; waiting; timeout = time.Millisecond {
			select {
			case result := <-results:
				if result.err != nil {
					return nil, fmt.Errorf("consume shard %s of %s: %w", result.shard.ID, g.tableNames[table], result.err)
				}
				runningCount--
				result.shard.finished = true
				changes.Merge(result.changes)
			case <-time.After(timeout):
				waiting = false
			}
		}
	}
}

// assignChildShards adds the new descendants of shards. Every generator computes the
// same owners. The first child stays with its parent's owner, which can therefore
// check the order of records across the split; the others spread over the generators.
func assignChildShards(shards map[string]*shardState, listing []wire.Shard, generatorCount int) {
	for added := true; added; {
		added = false
		for _, shard := range listing {
			parent := shards[shard.ParentID]
			if parent == nil || shards[shard.ID] != nil {
				continue
			}
			owner := parent.owner
			if parent.hasChild {
				owner = int(xxh3.HashString(shard.ID) % uint64(generatorCount))
			}
			shards[shard.ID] = &shardState{shardPosition: shardPosition{ID: shard.ID}, owner: owner, parent: parent}
			parent.hasChild, added = true, true
		}
	}
}

// prepareToConsume sets s.checker and returns true if the generator must start to consume s now.
func (s *shardState) prepareToConsume(table tableID, generatorIndex int) bool {
	switch {
	case s.owner != generatorIndex || s.checker != nil:
		return false
	case s.parent == nil || s.parent.owner != generatorIndex:
		s.checker = newChainChecker(table, s.parent == nil)
	case s.parent.finished:
		s.checker = s.parent.checker
	}
	return s.checker != nil
}

// shardConsumer checks the records of one shard.
type shardConsumer struct {
	*generator
	streamARN          string
	shard              *shardState
	record             streamRecord
	lastSequenceNumber []byte
	// overlapEnd, unless it is nil, is the last record that the start of a segment may repeat.
	overlapEnd []byte
	changes    digest.Digest
}

func (g *generator) consumeShard(ctx context.Context, streamARN string, shard *shardState) (*digest.Digest, error) {
	if shard.Iterator == "" {
		var err error
		shard.Iterator, err = g.client.GetShardIterator(ctx, streamARN, shard.ID, "TRIM_HORIZON")
		if err != nil {
			return nil, err
		}
	} else {
		// Without random delays, all consumers of all generators would poll in one burst.
		time.Sleep(rand.N(recordPollInterval))
	}
	caller := g.client.AcquireCaller()
	defer caller.Release()
	consumer := &shardConsumer{generator: g, streamARN: streamARN, shard: shard}
	policy := wire.NewPersistentPolicy(g.config.AttemptTimeout)
	// A large page is checked while the next is fetched, as a consumer with a backlog would do.
	var pendingCheck errgroup.Group
	defer func() { _ = pendingCheck.Wait() }() // Only another error leaves it running.
	var largeBody []byte
	largePageCount := 0
	for iterator, previousStart := shard.Iterator, g.getRunTime(); ; {
		// A read sees every acknowledged record, so an empty page after the last write is the end.
		writesFinished, startedAt := g.writesFinished.Load(), g.getRunTime()
		body, nextIterator, err := caller.FetchRecords(ctx, iterator, policy)
		if err := errors.Join(err, pendingCheck.Wait()); err != nil {
			return nil, err
		}
		interval := startedAt - previousStart
		iterator, previousStart = nextIterator, startedAt
		if consumer.recordIfLarge(body, nextIterator, startedAt) {
			largePageCount++
			previousVersion, version := findLastVersion(largeBody), findLastVersion(body)
			largeBody = append(largeBody[:0], body...)
			pendingCheck.Go(func() error {
				_, err := wire.DecodeRecords(largeBody, consumer.checkRecord)
				return err
			})
			if largePageCount >= minLargePageCount && version > previousVersion {
				largePageCount = 0
				if err := pendingCheck.Wait(); err != nil {
					return nil, err
				}
				iterator, err = consumer.consumeSegments(ctx, iterator, version, version-previousVersion)
			}
			if err != nil || iterator == "" {
				return &consumer.changes, err
			}
			continue
		}
		largePageCount = 0
		page, err := wire.DecodeRecords(body, consumer.checkRecord)
		if err != nil || nextIterator == "" || writesFinished && page.RecordCount == 0 {
			return &consumer.changes, err
		}
		if !writesFinished {
			delay := choosePollDelay(page.Size, interval, g.getRunTime()-startedAt)
			time.Sleep(delay*3/4 + rand.N(delay/2+1))
		}
	}
}

// recordIfLarge reports whether a page is probably followed by more records, and then records its latency.
func (c *shardConsumer) recordIfLarge(body []byte, nextIterator string, startedAt time.Duration) (isLarge bool) {
	isLarge = len(body) >= backlogResponseSize && nextIterator != ""
	if isLarge {
		c.recorder.getPeriod(startedAt).LargePages.Record(c.getRunTime() - startedAt)
	}
	return isLarge
}

// choosePollDelay returns the pause after a call that took callDuration and
// returned responseSize bytes of records, which accumulated during interval.
func choosePollDelay(responseSize int, interval, callDuration time.Duration) time.Duration {
	targetInterval := max(interval, time.Millisecond) * targetResponseSize / time.Duration(max(responseSize, 1))
	return min(max(targetInterval-callDuration, 0), recordPollInterval)
}

func (c *shardConsumer) checkRecord(decoder *wire.Decoder) {
	record, table := &c.record, c.shard.checker.table
	record.decode(decoder)
	if c.overlapEnd != nil && compareSequenceNumbers(record.sequenceNumber, c.overlapEnd) <= 0 {
		return
	}
	c.overlapEnd = nil
	element := c.data.newElement(table, &record.newImage)
	c.changes.Add(element, 1)
	c.data.addEntry(&c.changes, &record.newImage, 1)
	if record.oldImage.exists() {
		c.data.addEntry(&c.changes, &record.oldImage, -1)
		c.changes.Add(c.data.newElement(table, &record.oldImage), -1)
	}

	var orderErr error
	if compareSequenceNumbers(c.lastSequenceNumber, record.sequenceNumber) >= 0 {
		orderErr = fmt.Errorf("SequenceNumber is not above the previous one, %s", c.lastSequenceNumber)
	}
	c.lastSequenceNumber = append(c.lastSequenceNumber[:0], record.sequenceNumber...)

	// The time of the acknowledgement is known only to the writer. updated_at is
	// the intended send time, which is earlier, so the lag is an upper bound.
	writtenAt, timestampErr := c.data.parseTimestamp(record.newImage.values[attributeUpdatedAt])
	if timestampErr == nil {
		c.recorder.getPeriod(writtenAt).StreamLag.Record(c.getRunTime() - writtenAt)
	}
	if err := errors.Join(c.shard.checker.checkRecord(element.ID, record), orderErr, timestampErr); err != nil {
		c.violations.addViolation(CheckStreamChain, "record %s for %s in shard %s: %v", record.sequenceNumber, c.data.formatID(table, element.ID), c.shard.ID, err)
	}
}
