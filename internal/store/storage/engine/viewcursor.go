package engine

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// viewCursor merges the sorted runs of a tableView. It reads a table only
// when that table's bounds show that it may have the next row.
type viewCursor struct {
	// Row is valid until the next call of a method. After errNotResident, the scan has
	// returned every row up to and including Key, which is empty if it has passed no key.
	kv.Row
	sequence  pebble.SeqNum
	isReverse bool
	// partition contains all keys of the scan, unless it is nil. owner is its prefix.
	owner, partition []byte
	// sources starts with the newest.
	sources []runSource
	// queue has the indexes of the sources that have not ended, in the order of isBefore. Only the first one moves.
	queue []int
	// hasRangeClears is true once a source has entered a table with a range clear.
	hasRangeClears bool
	// visitedCount counts the entries of all scans.
	visitedCount int
	err          error
}

type sourceState uint8

const (
	// beforeTable: the source must enter nextTable.
	beforeTable sourceState = iota
	// beforeEntry: the source must seek to tableKeys.
	beforeEntry
	atEntry
	afterLastTable
)

// runSource visits the entries of one sorted run.
type runSource struct {
	run   *sortedRun
	state sourceState
	// key is that of cursor in the state atEntry. Otherwise it is a bound
	// of the source's next key: inclusive in a forward scan, and exclusive in a reverse scan.
	key []byte
	// remaining holds the keys of the scan that the source has not passed.
	remaining kv.Range
	// table was entered last. It stays after its last entry, since its range clears apply up to nextTable.
	table, nextTable *viewTable
	metadata         *fileMetadata
	// tableKeys is the part of remaining in which table may have entries. It may refer to suffixBounds.
	tableKeys, suffixBounds kv.Range
	cursor                  *blockCursor
	// hasStartedRead means that the disk read of the first block of tableKeys has been started.
	hasStartedRead bool
}

// startScan positions the cursor before the first row of bounds, among the entries up to sequence.
func (c *viewCursor) startScan(view *tableView, sequence pebble.SeqNum, bounds kv.Range, isReverse bool) {
	c.releaseSources()
	c.Key, c.sequence, c.isReverse, c.hasRangeClears, c.err = c.Key[:0], sequence, isReverse, false, nil
	c.owner, c.partition = kv.SplitPartition(bounds.Begin)
	if !endsWithin(bounds, c.partition) {
		c.partition = nil
	}
	for i := range view.runs {
		if len(c.sources) == cap(c.sources) {
			c.sources = append(c.sources, runSource{})[:len(c.sources)]
		}
		source := &c.sources[:len(c.sources)+1][len(c.sources)]
		*source = runSource{run: &view.runs[i], remaining: bounds, suffixBounds: source.suffixBounds}
		c.selectNextTable(source)
		if source.state == beforeTable && source.nextTable.file.metadata.Load() != nil {
			c.enterTable(source)
		}
		if source.state != afterLastTable || (source.metadata != nil && len(source.metadata.rangeClears) > 0) {
			c.sources, c.queue = c.sources[:len(c.sources)+1], slices.Insert(c.queue, 0, len(c.sources))
			c.requeueFirst()
		}
	}
}

// endsWithin reports whether bounds, which begin with prefix, have no key without it. prefix must not be all 0xFF.
func endsWithin(bounds kv.Range, prefix []byte) bool {
	if bytes.HasPrefix(bounds.End, prefix) {
		return true
	}
	last := len(prefix) - 1
	for prefix[last] == 0xFF {
		last--
	}
	return len(bounds.End) == last+1 && bounds.End[last] == prefix[last]+1 && bytes.HasPrefix(bounds.End, prefix[:last])
}

func (c *viewCursor) releaseSources() {
	sources := c.sources[:min(len(c.sources)+1, cap(c.sources))] // startScan may have discarded the last
	for i := range sources {
		if sources[i].cursor != nil {
			sources[i].cursor.releaseCursor()
		}
		sources[i] = runSource{suffixBounds: sources[i].suffixBounds}
	}
	c.sources, c.queue = c.sources[:0], c.queue[:0]
}

func getScanStart(keys kv.Range, isReverse bool) []byte {
	if isReverse {
		return keys.End
	}
	return keys.Begin
}

func (c *viewCursor) selectNextTable(source *runSource) {
	source.state, source.nextTable = afterLastTable, nil
	if !source.remaining.IsEmpty() {
		source.nextTable = source.run.findFirstTable(source.remaining, c.isReverse)
	}
	if source.nextTable != nil {
		source.state = beforeTable
		source.key = getScanStart(source.nextTable.keys.Intersect(source.remaining), c.isReverse)
	}
}

func (c *viewCursor) leaveTable(source *runSource) {
	source.remaining = skipSpan(source.remaining, source.table.keys, c.isReverse)
	c.selectNextTable(source)
}

// enterTable reads no block.
func (c *viewCursor) enterTable(source *runSource) {
	table := source.nextTable
	source.table, source.metadata, source.hasStartedRead = table, table.file.metadata.Load(), false
	if source.metadata == nil {
		c.err = errNotResident
		return
	}
	c.hasRangeClears = c.hasRangeClears || len(source.metadata.rangeClears) > 0
	source.tableKeys = table.keys.Intersect(source.remaining)
	if c.partition != nil {
		source.tableKeys = table.file.narrowScan(source.tableKeys, c.owner, c.partition, &source.suffixBounds)
	}
	if table.minSequence > c.sequence || source.tableKeys.IsEmpty() {
		c.leaveTable(source)
		return
	}
	source.state, source.key = beforeEntry, getScanStart(source.tableKeys, c.isReverse)
}

// seekSource moves next to its first entry.
func (c *viewCursor) seekSource(next *runSource) {
	if next.cursor == nil {
		next.cursor = acquireBlockCursor()
	}
	next.cursor.startScan(next.table, next.metadata, next.tableKeys, c.isReverse)
	if !next.table.file.blocks.hasBlock(next.cursor.blockIndex) {
		c.startLikelyReads(next)
	}
	c.observeMove(next, next.cursor.seekInBlocks())
}

// startLikelyReads starts the disk reads of the sources that will probably follow next before the
// next row: those that precede a known entry or, if there is none, have the bound of next.
func (c *viewCursor) startLikelyReads(next *runSource) {
	end := slices.IndexFunc(c.queue, func(index int) bool { return c.sources[index].state == atEntry })
	for position, index := range c.queue {
		source := &c.sources[index]
		isLikely := position < end || bytes.Equal(source.key, next.key)
		if isLikely && source != next && source.state == beforeEntry && !source.hasStartedRead {
			source.hasStartedRead = true
			next.cursor.startRead(source.table.file, source.metadata.findFirstBlock(source.tableKeys, c.isReverse))
		}
	}
}

// observeMove updates source after its cursor has moved.
func (c *viewCursor) observeMove(source *runSource, err error) {
	switch {
	case err != nil:
		c.err, source.state = err, afterLastTable
	case source.cursor.isValid:
		source.state, source.key = atEntry, source.cursor.getKey()
	default:
		c.leaveTable(source)
	}
}

// isBefore orders sources by key. An inclusive bound precedes an entry with
// its key, and an exclusive one follows it. Otherwise the newer source is first.
func (c *viewCursor) isBefore(index, otherIndex int) bool {
	source, other := &c.sources[index], &c.sources[otherIndex]
	if order := compareKeys(source.key, other.key, c.isReverse); order != 0 {
		return order < 0
	}
	if isEntry := source.state == atEntry; isEntry != (other.state == atEntry) {
		return isEntry == c.isReverse
	}
	return index < otherIndex
}

// requeueFirst follows a move of the first source. It is cheapest while one run has most rows, as the bottom level does.
func (c *viewCursor) requeueFirst() {
	queue, index := c.queue, c.queue[0]
	if c.sources[index].state == afterLastTable {
		c.queue = slices.Delete(queue, 0, 1)
		return
	}
	for len(queue) > 1 && c.isBefore(queue[1], index) {
		queue[0], queue = queue[1], queue[1:]
	}
	queue[0] = index
}

// findClear returns the newest visible range clear of key with the index of its source, or the sequence number 0.
func (c *viewCursor) findClear(key []byte) (span kv.Range, sequence pebble.SeqNum, sourceIndex int) {
	for i := 0; c.hasRangeClears && i < len(c.sources); i++ {
		if source := &c.sources[i]; source.metadata != nil {
			span, sequence = source.table.findClear(source.metadata, key, c.sequence)
			if sequence > 0 {
				return span, sequence, i
			}
		}
	}
	return kv.Range{}, 0, len(c.sources)
}

// readRow sets c.Row to the next row, unless that is after lastKey. A nil lastKey is no limit.
func (c *viewCursor) readRow(lastKey []byte) bool {
	for c.err == nil && len(c.queue) > 0 {
		index := c.queue[0]
		next := &c.sources[index]
		if lastKey != nil && compareKeys(next.key, lastKey, c.isReverse) > 0 {
			break
		}
		span, clearSequence, clearIndex := c.findClear(next.key)
		switch {
		case clearIndex < index && (!c.isReverse || next.state == atEntry || !bytes.Equal(span.Begin, next.key)):
			// A newer run has cleared all its entries in span.
			next.remaining = skipSpan(next.remaining, span, c.isReverse)
			c.selectNextTable(next)
		case next.state == beforeTable:
			c.enterTable(next)
		case next.state == beforeEntry:
			c.seekSource(next)
		case c.consumeKey(clearSequence):
			return true
		default:
			continue
		}
		c.requeueFirst()
	}
	return false
}

// consumeKey passes all entries with the key of the first source, and reports
// whether the newest visible one is a row that is not below clearSequence.
func (c *viewCursor) consumeKey(clearSequence pebble.SeqNum) (isRow bool) {
	source, minSequence, isValueExternal := &c.sources[c.queue[0]], clearSequence, false
	c.Key = append(c.Key[:0], source.key...)
	for {
		if sequence := source.cursor.getSequence(); minSequence <= sequence && sequence <= c.sequence {
			value, isTombstone := source.cursor.getValue()
			c.Value, isRow = append(c.Value[:0], value...), !isTombstone
			minSequence, isValueExternal = sequence+1, source.cursor.isValueExternal
		}
		c.visitedCount++
		c.observeMove(source, source.cursor.advanceEntry())
		c.requeueFirst()
		if len(c.queue) == 0 {
			break
		}
		source = &c.sources[c.queue[0]]
		if source.state != atEntry || !bytes.Equal(source.key, c.Key) {
			break
		}
	}
	if isValueExternal && c.err == nil {
		c.err = errValueBlock
	}
	return isRow && c.err == nil
}
