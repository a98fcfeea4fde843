package history

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

// pollIntervalFactor is a consumer's pause between passes over the shards, as a
// multiple of the call interval, up to maxPollInterval.
const (
	pollIntervalFactor = 10
	maxPollInterval    = 10 * time.Second
)

// The final consumer limits the first smallPageCount pages of each shard to
// smallPageLimit records, because a server reads full pages of a backlog differently.
const (
	smallPageCount = 3
	smallPageLimit = 4
)

// consumer reads one stream from its start. It reads a shard only after it has
// read the shard's parent to its end.
type consumer struct {
	run         *Run
	name, table string
	passCount   int
	// cursors holds every listed shard, and cursorsByID indexes it.
	cursors     []*cursor
	cursorsByID map[string]*cursor
}

type cursor struct {
	wireShard
	iterator           string
	iteratorTime       time.Duration
	lastSequenceNumber string
	pageCount          int
	hasEnded           bool
	// isDrained means that a page requested after the last write was empty.
	isDrained bool
}

// reset makes the next read take a new iterator after the error of an expired one.
func (c *cursor) reset(errorCode string) {
	c.iterator, c.hasEnded = "", errorCode == "ResourceNotFoundException"
	if errorCode == "TrimmedDataAccessException" {
		c.lastSequenceNumber = ""
	}
}

// readStream returns once the run is quiescent and every lineage has been followed
// to a shard that is still open and has no further record.
func (c *consumer) readStream() error {
	c.cursorsByID = map[string]*cursor{"": {hasEnded: true}}
	for needsShards, wasQuiescent := true, false; ; {
		isQuiescent := c.run.isQuiescent.Load()
		if needsShards || isQuiescent != wasQuiescent {
			if err := c.listShards(wasQuiescent); err != nil {
				return err
			}
		}
		readable := c.listReadableCursors()
		wasQuiescent = isQuiescent
		if isQuiescent && len(readable) == 0 {
			return nil
		}
		if err := c.readPages(readable); err != nil {
			return err
		}
		needsShards = slices.ContainsFunc(readable, func(cursor *cursor) bool { return cursor.hasEnded })
		if !isQuiescent && !wait.Sleep(c.run.ctx, c.run.getPollInterval()) {
			return c.run.ctx.Err()
		}
	}
}

func (r *Run) getPollInterval() time.Duration {
	return min(pollIntervalFactor*time.Duration(r.callInterval.Load()), maxPollInterval)
}

// mayMissRecords reports whether records may be trimmed before c reaches them.
func (c *consumer) mayMissRecords() bool {
	return c.name == finalConsumer && c.run.config.StreamRetention > 0
}

func (c *consumer) executeCall(call Call, body object) (reply, error) {
	call.MayBeTrimmed = c.mayMissRecords()
	return c.run.executeCall(call, body, delivery{firstNode: c.passCount})
}

// listShards adds a cursor for each new shard. With skipsKnownShards it usually takes
// one call, so that a consumer on a busy machine is faster than the shards roll over.
func (c *consumer) listShards(skipsKnownShards bool) error {
	request := object{"StreamArn": c.run.streamARNs[c.table]}
	if skipsKnownShards && len(c.cursors) > 0 {
		request["ExclusiveStartShardId"] = c.cursors[len(c.cursors)-1].ShardID
	}
	for {
		page, err := c.executeCall(c.run.newCall("DescribeStream"), request)
		if err != nil {
			return err
		}
		for _, shard := range page.body.StreamDescription.Shards {
			if c.cursorsByID[shard.ShardID] == nil {
				c.cursorsByID[shard.ShardID] = &cursor{wireShard: shard}
				c.cursors = append(c.cursors, c.cursorsByID[shard.ShardID])
			}
		}
		if page.body.StreamDescription.LastEvaluatedShardID == "" {
			return nil
		}
		request["ExclusiveStartShardId"] = page.body.StreamDescription.LastEvaluatedShardID
	}
}

func (c *consumer) listReadableCursors() (readable []*cursor) {
	for _, cursor := range c.cursors {
		parent := c.cursorsByID[cursor.ParentShardID]
		isParentRead := parent != nil && parent.hasEnded || parent == nil && c.mayMissRecords()
		if isParentRead && !cursor.hasEnded && !cursor.isDrained {
			readable = append(readable, cursor)
		}
	}
	return readable
}

// readPages reads the next page of each shard, concurrently.
func (c *consumer) readPages(cursors []*cursor) error {
	c.passCount++
	var readers errgroup.Group
	for _, cursor := range cursors {
		readers.Go(func() error { return c.readPage(cursor) })
	}
	return readers.Wait()
}

func (c *consumer) readPage(cursor *cursor) error {
	if cursor.iterator == "" {
		body := object{"StreamArn": c.run.streamARNs[c.table], "ShardId": cursor.ShardID, "ShardIteratorType": "TRIM_HORIZON"}
		if cursor.lastSequenceNumber != "" {
			body["ShardIteratorType"], body["SequenceNumber"] = "AFTER_SEQUENCE_NUMBER", cursor.lastSequenceNumber
		}
		result, err := c.executeCall(c.run.newCall("GetShardIterator"), body)
		if result.isExpired() {
			cursor.reset(result.ErrorCode)
			return nil
		}
		if err != nil {
			return err
		}
		cursor.iterator, cursor.iteratorTime = result.body.ShardIterator, result.InvokeTime
	}
	call, wasQuiescent := c.run.newCall("GetRecords"), c.run.isQuiescent.Load()
	call.Shard = &ShardRead{Consumer: c.name, Table: c.table, ShardID: cursor.ShardID}
	call.IteratorTime = cursor.iteratorTime
	body := object{"ShardIterator": cursor.iterator}
	cursor.pageCount++
	if c.name == finalConsumer && cursor.pageCount <= smallPageCount {
		body["Limit"] = smallPageLimit
	}
	page, err := c.executeCall(call, body)
	if page.isExpired() {
		cursor.reset(page.ErrorCode)
		return nil
	}
	if err != nil {
		return err
	}
	cursor.iterator, cursor.iteratorTime, cursor.hasEnded = page.body.NextShardIterator, page.InvokeTime, !page.HasMore
	if len(page.Records) > 0 {
		cursor.lastSequenceNumber = page.Records[len(page.Records)-1].SequenceNumber
	}
	cursor.isDrained = wasQuiescent && len(page.Records) == 0
	return nil
}
