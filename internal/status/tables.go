package status

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// schema is the catalog at one time.
type schema struct {
	readTime time.Time
	tables   []Table
	spans    []namedSpan
}

// namedSpan is the keys of one thing that a user knows by name.
type namedSpan struct {
	kv.Range
	name string
}

func readSchema(ctx context.Context, transaction *kv.Transaction) (*schema, error) {
	descriptors, err := catalog.List(ctx, transaction, "", 0)
	if err != nil {
		return nil, err
	}
	statisticsKeys := make([][]byte, len(descriptors))
	for index, descriptor := range descriptors {
		statisticsKeys[index] = keys.TableStatistics(descriptor.ID)
	}
	values, err := transaction.Get(ctx, statisticsKeys...)
	if err != nil {
		return nil, err
	}
	result := &schema{readTime: time.Now(), spans: listNamedSpans(descriptors)}
	for index, descriptor := range descriptors {
		statistics := new(catalog.Statistics)
		if values[index] != nil {
			statistics, err = metadata.DecodeValue[catalog.Statistics](values[index])
			if err != nil {
				return nil, fmt.Errorf("statistics of table %s: %w", descriptor.Name, err)
			}
		}
		result.tables = append(result.tables, describeTable(descriptor, statistics, transaction.At.StoreTime))
	}
	return result, nil
}

func describeTable(descriptor *catalog.Table, statistics *catalog.Statistics, storeTime time.Duration) Table {
	var ageSeconds *float64
	if statistics.MeasuredAt > 0 && statistics.MeasuredAt <= storeTime {
		ageSeconds = new((storeTime - statistics.MeasuredAt).Seconds())
	}
	isEmpty := statistics.MeasuredAt > 0 && len(statistics.UsageByID) == 0 // A measurement omits the ids without rows.
	getUsage := func(id uint32) *Usage {
		if usage, isMeasured := statistics.UsageByID[id]; isMeasured || isEmpty {
			return &Usage{usage.ItemCount, usage.SizeBytes, ageSeconds}
		}
		return nil
	}
	table := Table{id: descriptor.ID, Name: descriptor.Name, Usage: getUsage(descriptor.ID), HasStream: descriptor.Stream != nil}
	for _, index := range descriptor.Indexes {
		table.Indexes = append(table.Indexes, Index{id: index.ID, Name: index.Name, IsBackfilling: index.State == catalog.IndexBackfilling, Usage: getUsage(index.ID)})
	}
	return table
}

// listNamedSpans puts first what is most likely to have traffic.
func listNamedSpans(descriptors []*catalog.Table) []namedSpan {
	var primary, secondary []namedSpan
	for _, table := range descriptors {
		primary = append(primary, namedSpan{kv.PrefixRange(keys.ItemPrefix(table.ID)), "table " + table.Name})
		for _, index := range table.Indexes {
			primary = append(primary, namedSpan{kv.PrefixRange(keys.IndexPrefix(index.ID)), "index " + index.Name + " of " + table.Name})
		}
		if table.Stream != nil {
			primary = append(primary, namedSpan{kv.PrefixRange(keys.StreamPrefix(table.Stream.ID)), "stream of " + table.Name})
		}
		if table.TimeToLive != nil {
			secondary = append(secondary, namedSpan{kv.PrefixRange(keys.ExpiryPrefix(table.TimeToLive.IndexID)), "time to live of " + table.Name})
		}
		secondary = append(secondary, namedSpan{kv.PrefixRange(keys.ChunkPrefix(table.ID)), "large items of " + table.Name})
	}
	tokens := namedSpan{kv.Range{Begin: keys.TokenShardPrefix(0), End: kv.PrefixRange(keys.TokenShardPrefix(255)).End}, "idempotency tokens"}
	return append(append(primary, tokens), secondary...)
}

// NameRanges says what each of ranges holds. If the catalog cannot be read, it gives their key prefixes.
func (c *Collector) NameRanges(ctx context.Context, ranges []wire.RangeStatus) []NamedRange {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	current, _ := c.getSchema(ctx) // The catalog may be among ranges.
	return nameRanges(current, ranges)
}

// nameRanges falls back on the key prefixes if current is nil.
func nameRanges(current *schema, ranges []wire.RangeStatus) (named []NamedRange) {
	for _, keyRange := range ranges {
		content := "keys from " + cmp.Or(keyRange.BeginPrefix, "the start")
		if current != nil {
			content = cmp.Or(current.describeRangeLoad(keyRange.RatesByPrefix), current.describeRange(keyRange.BeginPrefix, keyRange.EndPrefix))
		}
		keyRange.RatesByPrefix = nil // content says the same in a user's terms.
		named = append(named, NamedRange{keyRange, content})
	}
	return named
}

// describeRange names the content of the range between two hexadecimal key prefixes.
func (s *schema) describeRange(beginPrefix, endPrefix string) string {
	begin, _ := hex.DecodeString(beginPrefix) // The leader encoded both.
	end, _ := hex.DecodeString(endPrefix)
	if len(end) == 0 {
		end = kv.MaxKey
	} else if beginPrefix == endPrefix {
		end = kv.PrefixRange(end).End // The boundaries differ only after their prefixes.
	}
	var names []string
	for _, span := range s.spans {
		if !span.Intersect(kv.Range{Begin: begin, End: end}).IsEmpty() {
			names = append(names, span.name)
		}
	}
	return cmp.Or(joinNames(names), "catalog, jobs or deleted data")
}
