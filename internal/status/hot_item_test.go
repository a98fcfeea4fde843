package status

import (
	"encoding/hex"
	"math"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestHotItemIsFoundForEveryTableID(t *testing.T) {
	for _, tableID := range []uint32{1, 1 << 7, 1 << 14, 1 << 21, 1 << 28, math.MaxUint32} {
		key, hash := keys.AppendItem(nil, tableID, item.String("payer-1"), item.Value{})
		prefix := wire.GetSampledPrefix(key)
		if hashSize := len(prefix) - len(keys.ItemPrefix(tableID)); hashSize > 4 {
			t.Errorf("table %d: the prefix %x includes item data", tableID, prefix)
		}
		hotRanges := []wire.RangeStatus{{RatesByPrefix: map[string]float64{hex.EncodeToString(prefix): 1000}}}
		items := findHotItems(&schema{tables: []Table{{id: tableID}}}, hotRanges, nil)
		if expected := keys.FindHashSegment(hash, hotItemSegmentCount); len(items) != 1 || items[0].Segment != expected {
			t.Errorf("table %d: the hot items are %+v, expected one in segment %d", tableID, items, expected)
		}
	}
}
