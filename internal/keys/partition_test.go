package keys

import (
	"bytes"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// If the layouts differ, a Query reads a block of every sorted run.
func TestStoreFindsThePartitionsOfItemsAndIndexEntries(t *testing.T) {
	number, err := item.ParseNumber("-12.5")
	if err != nil {
		t.Fatal(err)
	}
	longString := item.String(strings.Repeat("a", 2048))
	for _, value := range []item.Value{item.String("a"), longString, number, item.Binary([]byte("abc"))} {
		for _, id := range []uint32{1, 1 << 20} {
			itemPartition, _ := AppendItemPartition(nil, id, value)
			indexPartition, _ := AppendIndexPartition(nil, id, 3, []item.Value{value})
			for _, prefixes := range [][2][]byte{{ItemPrefix(id), itemPartition}, {IndexPrefix(id), indexPartition}} {
				key := item.AppendKey(bytes.Clone(prefixes[1]), value)
				for size := range len(key) + 1 {
					expected := prefixes
					if size < len(prefixes[1]) {
						expected = [2][]byte{}
					}
					if owner, partition := kv.SplitPartition(key[:size]); !bytes.Equal(owner, expected[0]) ||
						!bytes.Equal(partition, expected[1]) {
						t.Fatalf(
							"key %x has owner %x and partition %x, expected %x",
							key[:size],
							owner,
							partition,
							expected,
						)
					}
				}
			}
		}
	}
}
