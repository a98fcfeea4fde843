package status

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file attributes load to tables, indexes and items.

const (
	// A hot item has minHotItemRate grouped writes, failed conditions or store operations per second. The last
	// must also be minHotItemShare of their range's, which is several samples.
	minHotItemRate  = 20
	minHotItemShare = 0.06
	maxHotItemCount = 10
	// hotItemSegmentCount is the highest power of two that Scan accepts as TotalSegments.
	// wire.GetSampledPrefix determines such a segment.
	hotItemSegmentCount = 1 << 19
)

// rankTables returns a copy of tables with their load. The busiest tables, and the busiest indexes of each, are first.
func rankTables(tables []Table, activities []*activity) []Table {
	ranked := slices.Clone(tables)
	for tableIndex := range ranked {
		table := &ranked[tableIndex]
		table.Indexes = slices.Clone(table.Indexes)
		for _, node := range activities {
			table.Calls += node.TableCalls[table.Name]
			for i := range table.Indexes {
				table.Indexes[i].Reads += node.IndexReads[table.Indexes[i].id]
				table.Indexes[i].EntryWrites += node.IndexWrites[table.Indexes[i].id]
			}
		}
		slices.SortStableFunc(table.Indexes, func(a, b Index) int {
			return cmp.Compare(b.Reads+b.EntryWrites, a.Reads+a.EntryWrites)
		})
	}
	slices.SortStableFunc(ranked, func(a, b Table) int { return cmp.Compare(b.Calls, a.Calls) })
	return ranked
}

// describeRangeLoad names what has the load in a wire.RangeStatus.RatesByPrefix, or returns "" if it is empty.
func (s *schema) describeRangeLoad(ratesByPrefix map[string]float64) string {
	ratesByName, totalRate := map[string]float64{}, 0.0
	for prefix, rate := range ratesByPrefix {
		key, _ := hex.DecodeString(prefix) // The leader encoded it.
		name := "catalog or jobs"
		if index := slices.IndexFunc(s.spans, func(span namedSpan) bool { return span.Contains(key) }); index >= 0 {
			name = s.spans[index].name
		}
		ratesByName[name] += rate
		totalRate += rate
	}
	names := slices.SortedFunc(maps.Keys(ratesByName), func(a, b string) int {
		return cmp.Or(cmp.Compare(ratesByName[b], ratesByName[a]), cmp.Compare(a, b))
	})
	for index, name := range names {
		names[index] = fmt.Sprintf("%s (%.0f%%)", name, 100*ratesByName[name]/totalRate)
	}
	return joinNames(names)
}

type tableSegment struct {
	tableID uint32
	segment int
}

// findHotItems needs both sources: the store sees a group of writes as one, and
// reads and commit-time adds pass through no queue. current may be nil.
func findHotItems(current *schema, hotRanges []wire.RangeStatus, activities []*activity) (items []HotItem) {
	if current == nil {
		return nil
	}
	itemsBySegment := map[tableSegment]*HotItem{}
	getItem := func(id tableSegment) *HotItem {
		if itemsBySegment[id] == nil {
			itemsBySegment[id] = &HotItem{Segment: id.segment, TotalSegments: hotItemSegmentCount}
		}
		return itemsBySegment[id]
	}
	getPartitionItem := func(partition partitionRate) *HotItem {
		return getItem(tableSegment{partition.TableID, keys.FindHashSegment(partition.Hash, hotItemSegmentCount)})
	}
	for _, node := range activities {
		for _, partition := range node.GroupedWrites {
			getPartitionItem(partition).GroupedWrites += partition.Rate
		}
		for _, partition := range node.FailedConditions {
			getPartitionItem(partition).FailedConditions += partition.Rate
		}
	}
	for _, hot := range hotRanges {
		for prefix, rate := range hot.RatesByPrefix {
			key, _ := hex.DecodeString(prefix)
			tableID := keys.GetItemTableID(key)
			if tableID == 0 || rate < max(minHotItemRate, minHotItemShare*float64(hot.GetOperationRate())) {
				continue
			}
			// After an id of two or more bytes, the prefix lacks the last byte of the hash.
			if fraction := keys.GetItemHashFraction(tableID, append(key, 0)); fraction > 0 {
				getItem(tableSegment{tableID, int(fraction * hotItemSegmentCount)}).StoreOperations += rate
			}
		}
	}
	for id, item := range itemsBySegment {
		if index := slices.IndexFunc(current.tables, func(table Table) bool { return table.id == id.tableID }); index >= 0 {
			item.Table = current.tables[index].Name
			items = append(items, *item)
		}
	}
	sumRates := func(hot HotItem) float64 { return hot.GroupedWrites + hot.FailedConditions + hot.StoreOperations }
	slices.SortFunc(items, func(a, b HotItem) int {
		return cmp.Or(cmp.Compare(sumRates(b), sumRates(a)), cmp.Compare(a.Segment, b.Segment))
	})
	return items[:min(len(items), maxHotItemCount)]
}
