package history

import (
	"cmp"
	"slices"
	"time"
)

// version is one state of an item.
type version struct {
	item Item
	// writer is nil for the initial state, and after a violation.
	writer *transaction
	// The state began between earliestTime and latestTime. Neither decreases
	// along a chain.
	earliestTime, latestTime time.Duration
}

// chain holds an item's states in commit order. Element 0 is the absent item,
// and an existing item's index is its Version.
type chain []version

func (c *checker) getChain(key Key) chain {
	if versions := c.chains[key]; versions != nil {
		return versions
	}
	return chain{{item: Item{Key: key}}}
}

// checkStreams builds the chains from the live consumer's records, and requires
// the same records from the final consumer.
func (c *checker) checkStreams() {
	liveRecords := map[Key][]StreamRecord{}
	c.visitRecords(liveConsumer, func(record StreamRecord, page, lastEmptyPage *Attempt) {
		liveRecords[record.New.Key] = append(liveRecords[record.New.Key], record)
		writer := c.appendVersion(record)
		if writer == nil {
			return
		}
		c.Report[StreamVisibility].CheckCount++
		if lastEmptyPage != nil && writer.endTime < lastEmptyPage.InvokeTime {
			c.addViolation(StreamVisibility, "write %d had committed at %v, but %v returned no record", writer.ID, writer.endTime, lastEmptyPage)
		}
		if writer.startTime != never && page.ReturnTime < writer.startTime {
			c.addViolation(Refusal, "%v returned a record of write %d, whose attempts until then were all refused", page, writer.ID)
		}
		writer.endTime = min(writer.endTime, page.ReturnTime)
	})
	finalRecords := map[Key][]StreamRecord{}
	c.visitRecords(finalConsumer, func(record StreamRecord, page, _ *Attempt) {
		finalRecords[record.New.Key] = append(finalRecords[record.New.Key], record)
		if liveRecords[record.New.Key] == nil {
			c.addViolation(StreamOrder, "%v returned %+v, which the live consumer did not receive", page, record)
		}
	})
	for _, key := range c.keys {
		live, final := c.removeTrimmedRecords(key, liveRecords[key], finalRecords[key]), finalRecords[key]
		if !slices.Equal(live, final) {
			c.addViolation(StreamOrder, "the %d records of %v read during the load differ from the %d read afterwards", len(live), key, len(final))
		}
		c.chains[key].computeTimeBounds()
	}
}

// removeTrimmedRecords returns live without the records that final lacks and
// that had passed their retention when the run ended.
func (c *checker) removeTrimmedRecords(key Key, live, final []StreamRecord) (kept []StreamRecord) {
	retention, endTime := c.history.StreamRetention, c.history.Attempts[len(c.history.Attempts)-1].ReturnTime
	for i, record := range live {
		writer := c.chains[key][i+1].writer
		if len(final) > 0 && final[0] == record {
			final = final[1:]
		} else if retention > 0 && writer != nil && writer.startTime <= endTime-retention {
			continue
		}
		kept = append(kept, record)
	}
	return kept
}

// visitRecords calls visit for each distinct record in the order in which the
// consumer received it. lastEmptyPage is the shard's last earlier empty page, or nil.
func (c *checker) visitRecords(consumer string, visit func(record StreamRecord, page, lastEmptyPage *Attempt)) {
	type shardState struct {
		records       []StreamRecord
		lastEmptyPage *Attempt
	}
	shards := map[ShardRead]shardState{}
	for _, page := range c.listAcceptedPages("GetRecords") {
		if page.Shard.Consumer != consumer {
			continue
		}
		shard := shards[*page.Shard]
		if len(page.Records) == 0 {
			shard.lastEmptyPage = page
		}
		for _, record := range page.Records {
			c.Report[StreamOrder].CheckCount++
			index, isFound := slices.BinarySearchFunc(shard.records, record, compareSequenceNumbers)
			if isFound && shard.records[index] == record {
				continue // duplicates are allowed
			}
			if index < len(shard.records) {
				c.addViolation(StreamOrder, "%v returned sequence number %s after %s", page, record.SequenceNumber, shard.records[index].SequenceNumber)
			} else {
				shard.records = append(shard.records, record)
			}
			visit(record, page, shard.lastEmptyPage)
		}
		shards[*page.Shard] = shard
	}
}

func compareSequenceNumbers(a, b StreamRecord) int {
	return cmp.Or(cmp.Compare(len(a.SequenceNumber), len(b.SequenceNumber)), cmp.Compare(a.SequenceNumber, b.SequenceNumber))
}

// appendVersion extends a chain by record, checks the step against the model,
// and returns the write that made it, or nil.
func (c *checker) appendVersion(record StreamRecord) *transaction {
	key := record.New.Key
	versions := c.getChain(key)
	if len(versions) == 1 {
		c.keys = append(c.keys, key)
	}
	if previous := versions[len(versions)-1].item; record.Old != previous {
		c.addViolation(StreamOrder, "record %s has the old image %+v, but the previous state is %+v", record.SequenceNumber, record.Old, previous)
	}
	writer := c.writes[record.New.Writer]
	if !record.New.exists() {
		writer = c.deleters[key]
	}
	if writer == nil || writer.Write.findAction(key) == nil {
		c.addViolation(StreamOrder, "no write matches record %+v", record)
		c.chains[key] = append(versions, version{item: record.New})
		return nil
	}
	c.chains[key] = append(versions, version{item: record.New, writer: writer})

	c.Report[ExactlyOnce].CheckCount++
	if earlier := writer.produced[key]; earlier != 0 {
		c.addViolation(ExactlyOnce, "write %d produced versions %d and %d of %v", writer.ID, earlier, len(versions), key)
	}
	writer.produced[key] = len(versions)
	action := writer.Write.findAction(key)
	if !action.Condition.matchesItem(record.Old) {
		c.addViolation(Serializability, "write %d with condition %+v was applied to %+v", writer.ID, action.Condition, record.Old)
	}
	if expected := action.applyTo(record.Old, writer.ID); record.New != expected {
		c.addViolation(Serializability, "write %d changed %+v to %+v, expected %+v", writer.ID, record.Old, record.New, expected)
	}
	return writer
}

func (versions chain) computeTimeBounds() {
	earliestTime, latestTime := time.Duration(0), never
	for i := range versions {
		if writer := versions[i].writer; writer != nil && writer.startTime != never {
			earliestTime = max(earliestTime, writer.startTime)
		}
		versions[i].earliestTime = earliestTime
	}
	for i := range slices.Backward(versions) {
		if writer := versions[i].writer; writer != nil {
			latestTime = min(latestTime, writer.endTime)
		}
		versions[i].latestTime = latestTime
	}
}
