package kvtest

import (
	"bytes"
	"math/rand/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// generator draws requests from a small key space, so that they often overlap.
type generator struct {
	*rand.Rand
}

func generateSlice[Element any](length int, generateElement func() Element) []Element {
	elements := make([]Element, length)
	for i := range elements {
		elements[i] = generateElement()
	}
	return elements
}

func (g generator) generateKey() []byte {
	const firstBytes, suffixBytes = "\x00\x01\x40\x80\xc0\xfd", "\x00\x01\xff"
	key := []byte{firstBytes[g.IntN(len(firstBytes))]}
	for range g.IntN(3) {
		key = append(key, suffixBytes[g.IntN(len(suffixBytes))])
	}
	return key
}

func (g generator) generateValue() []byte {
	return generateSlice(g.IntN(12), func() byte { return byte(g.Uint32()) })
}

// generateRange returns a range that is not empty.
func (g generator) generateRange() kv.Range {
	begin, end := g.generateKey(), g.generateKey()
	if bytes.Compare(begin, end) >= 0 {
		begin, end = end, kv.KeyAfter(begin)
	}
	return kv.Range{Begin: begin, End: end}
}

func (g generator) generateRangeRead() kv.RangeRead {
	return kv.RangeRead{
		Range:     g.generateRange(),
		RowLimit:  g.IntN(2) * g.IntN(8),
		ByteLimit: g.IntN(2) * g.IntN(60),
		Reverse:   g.IntN(2) == 0,
	}
}

func (g generator) generateMutation() kv.Mutation {
	var mutation kv.Mutation
	switch percentile := g.IntN(100); {
	case percentile < 70:
		mutation = kv.Set(g.generateKey(), g.generateValue())
	case percentile < 85:
		mutation = kv.Clear(g.generateKey())
	case percentile < 90:
		mutation = kv.ClearRange(g.generateRange())
	default:
		// The contract leaves the width of a stamped key's conflict range open.
		return newStampedSet(string(g.generateKey()), string(g.generateKey()), string(g.generateValue())).WithoutConflict()
	}
	mutation.SkipConflict = g.IntN(4) == 0
	return mutation
}

func (g generator) generateRequest() kv.CommitRequest {
	return kv.CommitRequest{
		ReadKeys:   generateSlice(g.IntN(5), g.generateKey),
		ReadRanges: generateSlice(g.IntN(3), g.generateRange),
		WriteKeys:  generateSlice(g.IntN(2), g.generateKey),
		Mutations:  generateSlice(g.IntN(7), g.generateMutation),
	}
}
