package history

import (
	"cmp"
	"slices"
)

type indexPartition struct{ table, index, partition string }

// entrySpan is the lifetime of an item's entry at one position of an index.
type entrySpan struct {
	key      Key
	position string
	// remover is nil if the entry still exists.
	creator, remover *transaction
}

// checkQueries checks what each query returned and what it omitted. It sweeps
// over time, so a query meets only the entries that may have existed while it ran.
func (c *checker) checkQueries() {
	queries := slices.DeleteFunc(slices.Clone(c.transactions), func(t *transaction) bool { return t.Query == nil })
	slices.SortStableFunc(queries, func(a, b *transaction) int { return cmp.Compare(a.startTime, b.startTime) })
	futureSpans, activeSpans := c.listEntrySpans(), map[indexPartition][]*entrySpan{}
	for _, t := range queries {
		partition := indexPartition{t.Query.getTable(), t.Query.Index, t.Query.Partition}
		future, active := futureSpans[partition], activeSpans[partition]
		for len(future) > 0 && future[0].creator.startTime <= t.endTime {
			active, future = append(active, future[0]), future[1:]
		}
		active = slices.DeleteFunc(active, func(span *entrySpan) bool { return span.remover != nil && span.remover.endTime < t.startTime })
		futureSpans[partition], activeSpans[partition] = future, active
		c.checkQuery(t, active)
	}
}

// listEntrySpans returns each partition's spans, sorted by their creators' start times.
func (c *checker) listEntrySpans() map[indexPartition][]*entrySpan {
	spans := map[indexPartition][]*entrySpan{}
	for _, key := range c.keys {
		for _, index := range append(c.history.listIndexes(key.Table), "") {
			var open *entrySpan
			var openPartition string
			for _, version := range c.chains[key] {
				partition, position := version.item.getIndexKey(index)
				if open != nil && (partition != openPartition || position != open.position) {
					open.remover, open = version.writer, nil
				}
				if open == nil && partition != "" && version.writer != nil {
					open, openPartition = &entrySpan{key: key, position: position, creator: version.writer}, partition
					owner := indexPartition{key.Table, index, partition}
					spans[owner] = append(spans[owner], open)
				}
			}
		}
	}
	for _, list := range spans {
		slices.SortStableFunc(list, func(a, b *entrySpan) int { return cmp.Compare(a.creator.startTime, b.creator.startTime) })
	}
	return spans
}

func (c *checker) checkQuery(t *transaction, spans []*entrySpan) {
	if count := len(t.result.Items); count > t.Query.Limit || count == 0 && t.result.HasMore {
		c.addViolation(Serializability, "%v with limit %d returned %d items", t.result, t.Query.Limit, count)
	}
	isReturned := map[Key]bool{}
	var lastPosition string
	for i, item := range t.result.Items {
		partition, position := item.getIndexKey(t.Query.Index)
		if partition != t.Query.Partition || isReturned[item.Key] || !t.Query.containsPosition(position) || i > 0 && !t.Query.isBefore(lastPosition, position) {
			c.addViolation(Serializability, "%v for %+v returned %+v twice, out of order or outside its key condition", t.result, *t.Query, item)
		}
		isReturned[item.Key], lastPosition = true, position
		c.observeItem(t, item, t.Query.Index)
	}
	for _, span := range spans {
		if !isReturned[span.key] && t.Query.containsPosition(span.position) && (!t.result.HasMore || t.Query.isBefore(span.position, lastPosition)) {
			c.addExclusion(exclusion{span.key, t, span.creator, span.remover})
		}
	}
}
