package capture

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestBoundariesCoverExactlyTheSavedSeconds(t *testing.T) {
	store := teststore.NewModel(t).NewClient()
	// requireAfter commits change, and then compares the boundary of each second in expected.
	requireAfter := func(change func(*kv.Transaction) error, expected map[archive.Second]kv.Version) {
		t.Helper()
		laminatest.RequireNoError(t, kv.RunTransaction(t.Context(), store, kv.PriorityDefault, change))
		at, err := store.GetReadVersion(t.Context())
		laminatest.RequireNoError(t, err)
		for second, expectedVersion := range expected {
			version, err := ReadBoundary(t.Context(), kv.NewTransaction(store, at), second)
			if version != expectedVersion || err != nil {
				t.Errorf("second %d has version %d and the error %v, expected %d", second, version, err, expectedVersion)
			}
		}
	}
	// The store is paused from second 101 to second 5000.
	var records []kv.OrderRecordHeader
	for index, second := range []archive.Second{100, 101, 101, 5000, 5001} {
		records = append(records, kv.OrderRecordHeader{Version: kv.Version(11 + index), WallTime: second.Time()})
	}
	requireAfter(func(transaction *kv.Transaction) error {
		return writeBoundaries(transaction, &State{Chain: &archive.Chain{LatestTime: 100}, Cursor: 10}, records, 5003)
	}, map[archive.Second]kv.Version{100: 0, 101: 11, 102: 13, 5000: 13, 5001: 14, 5002: 15, 5003: 15, 5004: 0})
	requireAfter(func(transaction *kv.Transaction) error {
		expireBoundaries(transaction, 0, boundaryExpirySeconds)
		clearFutureBoundaries(transaction, 5001)
		return nil
	}, map[archive.Second]kv.Version{101: 0, boundaryExpirySeconds: 13, 5001: 14, 5002: 0})
}
