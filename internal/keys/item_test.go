package keys

import (
	"bytes"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
)

func FuzzItemAndIndexKeysKeepValuesAndOrder(f *testing.F) {
	f.Add(uint32(1), "p", []byte("a"), []byte("a\x00"))
	f.Add(uint32(300), "\x00\xff", []byte("\x01\xff"), []byte("\x01"))
	f.Fuzz(func(t *testing.T, id uint32, partitionText string, first, second []byte) {
		partition := item.String(partitionText)
		var itemKeys, entryKeys [2][]byte
		for i, sort := range []item.Value{item.Binary(first), item.Binary(second)} {
			itemKeys[i], _ = AppendItem(nil, id, partition, sort)
			if actualPartition, actualSort, err := DecodeItem(itemKeys[i], item.TypeBinary); err != nil || actualPartition != partition || actualSort != sort {
				t.Fatalf("item key %x decodes to %v, %v, %v", itemKeys[i], actualPartition, actualSort, err)
			}
			values := []item.Value{partition, item.Int(7), sort, item.Int(-1), partition}
			prefix, _ := AppendIndexPartition(nil, id, 3, values[:2])
			entryKeys[i] = AppendIndexPosition(prefix, values[2:4], values[4:])
			actual, err := DecodeIndexEntry(nil, entryKeys[i], 2, []item.Type{item.TypeBinary, item.TypeNumber})
			if err != nil || !slices.Equal(actual, values) || entryKeys[i][GetIndexBucketOffset(id)] != 3 {
				t.Fatalf("entry key %x decodes to %v, %v", entryKeys[i], actual, err)
			}
		}
		if expected := bytes.Compare(first, second); bytes.Compare(itemKeys[0], itemKeys[1]) != expected || bytes.Compare(entryKeys[0], entryKeys[1]) != expected {
			t.Fatalf("the keys of %x and %x are not in value order", first, second)
		}
	})
}

func FuzzDecodedItemKeyIsCanonical(f *testing.F) {
	valid, _ := AppendItem(nil, 1, item.String("p"), item.Int(5))
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		partition, sort, err := DecodeItem(key, item.TypeNumber)
		if err == nil && !bytes.HasSuffix(key, item.AppendKey(item.AppendValue(nil, partition), sort)) {
			t.Fatalf("key %x decodes to %v and %v", key, partition, sort)
		}
	})
}

func TestSegmentsCoverThePrefixExactly(t *testing.T) {
	for _, segmentCount := range []int{1, 2, 7, 1_000_000} {
		prefix := ItemPrefix(127)
		expectedBegin := prefix
		for segment := range segmentCount {
			segmentRange := SegmentRange(prefix, segment, segmentCount)
			if !bytes.Equal(segmentRange.Begin, expectedBegin) || segmentRange.IsEmpty() {
				t.Fatalf("segment %d of %d is %x", segment, segmentCount, segmentRange)
			}
			if firstHash := uint64(segment) << 32 / uint64(segmentCount) << 32; FindHashSegment(firstHash, segmentCount) != segment ||
				FindHashSegment(firstHash-1, segmentCount) != (segment+segmentCount-1)%segmentCount {
				t.Fatalf("FindHashSegment does not start segment %d of %d at hash %x", segment, segmentCount, firstHash)
			}
			expectedBegin = segmentRange.End
		}
		if !bytes.Equal(expectedBegin, kv.PrefixEnd(prefix)) {
			t.Errorf("the last of %d segments ends at %x", segmentCount, expectedBegin)
		}
	}
}
