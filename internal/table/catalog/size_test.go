package catalog

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

func TestBucketCountsLeaveRoomForOtherDescriptorChanges(t *testing.T) {
	const maxHotValueCount, maxShardCount = 2000, 1024
	store, longName := kvtest.NewModel(), strings.Repeat("n", 255)
	table := &Table{ID: 1, Name: "orders"}
	for range 20 {
		attributes := slices.Repeat([]KeyAttribute{{longName, KeyString}}, 4)
		table.Indexes = append(table.Indexes, &Index{Name: longName, KeySchema: KeySchema{attributes, attributes}, NonKeyAttributes: []string{longName}})
	}
	if err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error { return Write(transaction, table) }); err != nil {
		t.Fatal(err)
	}
	for range maxHotValueCount / 100 {
		err := RaiseBucketCounts(t.Context(), store, "orders", func(table *Table) bool {
			index := table.Indexes[0]
			if index.BucketCounts == nil {
				index.BucketCounts = map[uint64]int{}
			}
			for range 100 {
				index.BucketCounts[math.MaxUint64-uint64(len(index.BucketCounts))] = 64
			}
			return true
		})
		if err != nil && !errors.Is(err, metadata.ErrValueTooLarge) {
			t.Fatal(err)
		}
	}
	err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		table, err := Read(t.Context(), transaction, "orders")
		if err != nil {
			return err
		}
		if count := len(table.Indexes[0].BucketCounts); count < 500 {
			t.Errorf("the index has %d bucket counts, expected at least 500", count)
		}
		table.Stream = &Stream{ShardStarts: slices.Repeat([]uint16{math.MaxUint16}, maxShardCount)}
		return Write(transaction, table)
	})
	if err != nil {
		t.Errorf("adding %d shards: %v", maxShardCount, err)
	}
}
