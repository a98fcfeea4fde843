package wire

import (
	"bytes"
	"reflect"
	"testing"
)

// The inputs are a record, and all its truncations and changes of one bit.
func TestIndexedRecordAgreesWithTheWholeRecord(t *testing.T) {
	encoded := (&OrderRecord{PreviousVersion: 1, Version: 900, MetadataVersion: 3, TrimVersion: 4, Changes: []Change{{Initialize: 3}}, Batches: []OrderedBatch{
		{BatchID{1 << 60, 5}, 6, []NodeID{7, 300}, Routing{8, Bitmap{9}}, Bitmap{3}, Corrections{{0, 1, []byte("ab")}, {200, 2, []byte("c")}}},
		{ID: BatchID{10, 11}, Version: 12},
	}}).Append(nil)
	inputs := [][]byte{encoded}
	for bit := range 8 * len(encoded) {
		changed := bytes.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		inputs = append(inputs, changed, encoded[:bit/8])
	}
	for index, input := range inputs {
		expected, expectedError := DecodeOrderRecord(input)
		actual, offsets, err := DecodeIndexedRecord(input)
		if (err == nil) != (expectedError == nil) || (index == 0 && err != nil) {
			t.Fatalf("input %x: error %v, and %v for the whole record", input, err, expectedError)
		}
		if err != nil {
			continue
		}
		actual.Batches = make([]OrderedBatch, len(offsets))
		for i, at := range offsets {
			actual.Batches[i], _ = DecodeOrderedBatch(input[at.Offset:], actual.Version) // the comparison shows an error
			if at.ID != actual.Batches[i].ID {
				t.Errorf("input %x: batch %d has the id %v, expected %v", input, i, at.ID, actual.Batches[i].ID)
			}
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("input %x: decoded %+v, expected %+v", input, actual, expected)
		}
	}
}
