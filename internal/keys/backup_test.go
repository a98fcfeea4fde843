package keys

import "testing"

// A backup's snapshot reads from the empty key, so the status finds it among the sampled keys.
func TestShortKeysHaveNoOwner(t *testing.T) {
	for _, key := range [][]byte{nil, {classItem}, {classIndexEntry}, {classItem, 0x80}} {
		if tableID, indexID := GetItemTableID(key), GetEntryIndexID(key); tableID != 0 || indexID != 0 {
			t.Errorf("key %x has table %d and index %d, expected 0", key, tableID, indexID)
		}
	}
}
