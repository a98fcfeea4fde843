package keyindex

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
)

func searchKeys(keys [][]byte, key []byte) int {
	return sort.Search(len(keys), func(i int) bool { return bytes.Compare(keys[i], key) > 0 })
}

func TestCountMatchesABinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// The keys often differ only in trailing zeros, or only after the prefix.
	newKey := func() []byte {
		key := bytes.Repeat([]byte{0xFF}, 6*random.IntN(2))
		for range random.IntN(6) {
			key = append(key, "\x00\x01\xFF"[random.IntN(3)])
		}
		return key
	}
	var keys [][]byte
	for range 300 {
		index := New(keys)
		for range 200 {
			key := newKey()
			if actual, expected := index.CountKeysUpTo(key), searchKeys(keys, key); actual != expected {
				t.Fatalf("%d of %d keys up to %x, expected %d", actual, len(keys), key, expected)
			}
		}
		keys = append(keys, newKey())
		slices.SortFunc(keys, bytes.Compare)
	}
}

func BenchmarkSearchOf3000Keys(b *testing.B) {
	keys, random := make([][]byte, 3000), rand.NewChaCha8([32]byte{})
	for i := range keys {
		keys[i] = make([]byte, 40)
		_, _ = random.Read(keys[i])
	}
	slices.SortFunc(keys, bytes.Compare)
	index, key := New(keys), make([]byte, 40)
	for name, search := range map[string]func([]byte) int{
		"index": index.CountKeysUpTo, "keys": func(key []byte) int { return searchKeys(keys, key) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = random.Read(key[:8])
				search(key)
			}
		})
	}
}
