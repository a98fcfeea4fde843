package history

// pollIntervalFactor is a consumer's pause between passes over the shards, as a
// multiple of Config.CallInterval.
const pollIntervalFactor = 10

// consumer reads one stream from its start. It opens a shard only after it has
// read the shard's parent to its end.
type consumer struct {
	run         *Run
	name, table string
	nodeIndex   int
	cursors     []*cursor
}

type cursor struct {
	shardID  string
	iterator string // empty once the shard has ended
}

// readStream returns after a complete pass that began when the run was quiescent.
func (c *consumer) readStream() error {
	for needsShards := true; ; {
		isLastPass := c.run.isQuiescent.Load()
		if needsShards {
			if err := c.openShards(); err != nil {
				return err
			}
		}
		needsShards = false
		isCaughtUp := true
		for _, cursor := range c.cursors {
			if cursor.iterator == "" {
				continue
			}
			call := c.run.newCall("GetRecords")
			call.Shard = &ShardRead{Consumer: c.name, Table: c.table, ShardID: cursor.shardID}
			result, err := c.executeCall(call, object{"ShardIterator": cursor.iterator})
			if err != nil {
				return err
			}
			cursor.iterator = result.body.NextShardIterator
			needsShards = needsShards || !result.HasMore
			isCaughtUp = isCaughtUp && result.HasMore && len(result.Records) == 0
		}
		if !isLastPass {
			c.nodeIndex++
			if !sleepFor(c.run.ctx, pollIntervalFactor*c.run.config.CallInterval) {
				return c.run.ctx.Err()
			}
		} else if isCaughtUp {
			return nil
		}
	}
}

func (c *consumer) executeCall(call Call, body object) (reply, error) {
	result, err := c.run.executeCall(call, body, delivery{firstNode: c.nodeIndex})
	if err == nil {
		c.nodeIndex = result.NodeIndex
	}
	return result, err
}

// openShards adds a cursor for each new shard whose parent has ended.
func (c *consumer) openShards() error {
	hasEnded := map[string]bool{"": true}
	for _, cursor := range c.cursors {
		hasEnded[cursor.shardID] = cursor.iterator == ""
	}
	streamARN := c.run.streamARNs[c.table]
	request := object{"StreamArn": streamARN}
	for {
		page, err := c.executeCall(c.run.newCall("DescribeStream"), request)
		if err != nil {
			return err
		}
		for _, shard := range page.body.StreamDescription.Shards {
			if _, isOpened := hasEnded[shard.ShardID]; isOpened || !hasEnded[shard.ParentShardID] {
				continue
			}
			body := object{"StreamArn": streamARN, "ShardId": shard.ShardID, "ShardIteratorType": "TRIM_HORIZON"}
			result, err := c.executeCall(c.run.newCall("GetShardIterator"), body)
			if err != nil {
				return err
			}
			c.cursors = append(c.cursors, &cursor{shard.ShardID, result.body.ShardIterator})
		}
		if page.body.StreamDescription.LastEvaluatedShardID == "" {
			return nil
		}
		request["ExclusiveStartShardId"] = page.body.StreamDescription.LastEvaluatedShardID
	}
}
