package writebuffer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const clearedValue = "(cleared)"

// newRandomKey returns keys that differ only in trailing zeros, or only after the indexed prefix.
func newRandomKey(random *rand.Rand) []byte {
	key := []byte(strings.Repeat("\x01", 13*random.IntN(2)))
	for range random.IntN(8) {
		key = append(key, "\x00\x01\xFF"[random.IntN(3)])
	}
	return key
}

func addRandomMutations(random *rand.Rand, buffer *Buffer, model map[string]string, count int) {
	var mutations []kv.Mutation
	for range count {
		mutations = append(mutations, applyRandomMutation(random, model))
	}
	buffer.AddMutations(mutations)
}

func applyRandomMutation(random *rand.Rand, model map[string]string) kv.Mutation {
	key := newRandomKey(random)
	mutation := kv.Clear(key)
	switch choice := random.IntN(100); {
	case choice == 0:
		cleared := kv.Range{Begin: key, End: newRandomKey(random)}
		mutation = kv.ClearRange(cleared)
		for candidate := range model {
			if cleared.Contains([]byte(candidate)) {
				model[candidate] = clearedValue
			}
		}
	case choice < 20:
		model[string(key)] = clearedValue
	default:
		model[string(key)] = strings.Repeat(fmt.Sprint(choice), random.IntN(100))
		mutation = kv.Set(key, []byte(model[string(key)]))
	}
	return mutation
}

func formatValue(write Write) string {
	if write.IsClear {
		return clearedValue
	}
	return string(write.Value)
}

func TestViewsMatchModelWhileTheBufferChanges(t *testing.T) {
	random, buffer, model := rand.New(rand.NewPCG(1, 1)), &Buffer{}, map[string]string{}
	for round := range 400 {
		view, expected := buffer.NewView(), maps.Clone(model)
		addRandomMutations(random, buffer, model, 1+random.IntN(3*groupSize))
		bound, isReverse := newRandomKey(random), random.IntN(2) == 0
		expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return (key < string(bound)) != isReverse })
		if isReverse {
			slices.Reverse(expectedKeys)
		}
		bounds := kv.Range{Begin: bound, End: []byte(strings.Repeat("\xff", 100))}
		if isReverse {
			bounds = kv.Range{End: bound}
		}
		cursor := view.NewCursor(bounds, isReverse)
		for _, key := range expectedKeys {
			if !cursor.IsValid || string(cursor.Key) != key || formatValue(cursor.Write) != expected[key] {
				t.Fatalf("round %d: cursor at %q (valid: %t), expected %q", round, cursor.Key, cursor.IsValid, key)
			}
			if random.IntN(10) == 0 {
				addRandomMutations(random, buffer, model, 1)
			}
			cursor.Advance()
		}
		if cursor.IsValid {
			t.Fatalf("round %d: unexpected key %q", round, cursor.Key)
		}
		for range 50 {
			key := newRandomKey(random)
			value, isPresent := expected[string(key)]
			if write, isFound := view.FindWrite(key); isFound != isPresent || formatValue(write) != value {
				t.Fatalf("round %d: key %q has value %q, expected %q", round, key, formatValue(write), value)
			}
		}
	}
	if buffer.height < 2 || len(buffer.chunks.blocks) < 3 {
		t.Errorf("the workload produced only height %d and %d chunks", buffer.height, len(buffer.chunks.blocks))
	}
}
