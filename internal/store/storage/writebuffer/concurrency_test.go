package writebuffer

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

var allKeys = kv.Range{End: bytes.Repeat([]byte{0xFF}, 5)}

// getScatteredKey returns distinct keys, of which every second extends one tail.
func getScatteredKey(index int) []byte {
	if index%2 == 0 {
		return binary.BigEndian.AppendUint32([]byte{0xC0}, uint32(index))
	}
	return binary.BigEndian.AppendUint32(nil, bits.Reverse32(uint32(index)))
}

func addScatteredKeys(buffer *Buffer, firstIndex, count int) {
	mutations := make([]kv.Mutation, count)
	for i := range mutations {
		mutations[i] = kv.Set(getScatteredKey(firstIndex+i), nil)
	}
	buffer.AddMutations(mutations)
}

func checkScatteredKeys(t *testing.T, view View, keyCount int, isReverse bool) {
	var previousKey []byte
	visitedCount := 0
	for cursor := view.NewCursor(allKeys, isReverse); cursor.IsValid; cursor.Advance() {
		if order := bytes.Compare(previousKey, cursor.Key); previousKey != nil && (order == 0 || (order > 0) != isReverse) {
			t.Errorf("isReverse=%t: key %x follows %x", isReverse, cursor.Key, previousKey)
		}
		if _, isFound := view.FindWrite(getScatteredKey(visitedCount)); !isFound {
			t.Errorf("key %d of %d is absent", visitedCount, keyCount)
		}
		previousKey = cursor.Key
		visitedCount++
	}
	if visitedCount != keyCount {
		t.Errorf("isReverse=%t: %d keys, expected %d", isReverse, visitedCount, keyCount)
	}
}

func TestReadersSeeTheirViewDuringConcurrentSplits(t *testing.T) {
	for round := range 21 {
		var readers sync.WaitGroup
		buffer := &Buffer{}
		for keyCount := 0; keyCount < 4000; {
			view, expectedCount, addedCount := buffer.NewView(), keyCount, 1+round%7+keyCount/2
			for _, isReverse := range []bool{false, true} {
				readers.Go(func() { checkScatteredKeys(t, view, expectedCount, isReverse) })
			}
			addScatteredKeys(buffer, keyCount, addedCount)
			keyCount += addedCount
		}
		readers.Wait()
	}
}

// Run with -race, this test fails if replaceEntry does not lock its leaf.
func TestReadersSeeTheirViewDuringConcurrentOverwrites(t *testing.T) {
	const keyCount = 4 * nodeCapacity
	var readers sync.WaitGroup
	buffer := &Buffer{}
	for round := range byte(100) {
		value := []byte{round}
		for index := range keyCount {
			buffer.AddMutations([]kv.Mutation{kv.Set(getScatteredKey(index), value)})
		}
		view := buffer.NewView()
		readers.Go(func() {
			checkScatteredKeys(t, view, keyCount, round%2 == 0)
			for index := range keyCount {
				if write, _ := view.FindWrite(getScatteredKey(index)); !bytes.Equal(write.Value, value) {
					t.Errorf("key %d has value %x, expected %x", index, write.Value, value)
				}
			}
		})
		buffer.AddMutations([]kv.Mutation{kv.ClearRange(allKeys)})
	}
	readers.Wait()
}

func TestReverseCursorSkipsNoKeyWhenThePreviousLeafSplits(t *testing.T) {
	const keyCount = 200
	buffer, visitedCount := &Buffer{}, 0
	addScatteredKeys(buffer, 0, keyCount)
	for cursor := buffer.NewView().NewCursor(allKeys, true); cursor.IsValid; cursor.Advance() {
		visitedCount++
		addScatteredKeys(buffer, visitedCount*keyCount, keyCount)
	}
	if visitedCount != keyCount {
		t.Errorf("%d keys, expected %d", visitedCount, keyCount)
	}
}

// BenchmarkStepBesideReaders adds 256 keys per iteration while eight goroutines
// read, each spending most of its time outside the buffer, as a read does in Pebble.
func BenchmarkStepBesideReaders(b *testing.B) {
	const stepKeyCount, bufferKeyCount = 256, 1 << 20
	var view atomic.Pointer[View]
	var readers sync.WaitGroup
	messages := make(chan int, 64)
	for range 8 {
		readers.Go(func() {
			block := make([]byte, 256<<10)
			for firstIndex := range messages {
				for index := range 8 {
					view.Load().FindWrite(getScatteredKey(firstIndex/2 + index))
					block[0] = byte(bytes.Count(block, []byte{1}))
				}
			}
		})
	}
	var buffer *Buffer
	for keyCount := 0; b.Loop(); keyCount = (keyCount + stepKeyCount) % bufferKeyCount {
		if keyCount == 0 {
			buffer = &Buffer{}
		}
		addScatteredKeys(buffer, keyCount, stepKeyCount)
		view.Store(new(buffer.NewView()))
		for message := range 10 {
			messages <- keyCount + 16*message
		}
	}
	close(messages)
	readers.Wait()
}
