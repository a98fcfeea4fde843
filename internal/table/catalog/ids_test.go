package catalog_test

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// The counter is missing at first, and then below usedID, as on an outdated replica.
func TestNoIDWithRowsIsAllocatedAfterTheCounterIsLost(t *testing.T) {
	for _, usedID := range []uint32{1, 3, 40} {
		for _, prefix := range [][]byte{keys.ItemPrefix(usedID), keys.IndexPrefix(usedID), keys.StreamPrefix(usedID), keys.ExpiryPrefix(usedID)} {
			store := kvtest.NewModel()
			err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				transaction.Write(kv.Set(append(prefix, "row"...), nil))
				return nil
			})
			for i := uint32(0); i < usedID && err == nil; i++ {
				err = kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
					allocator, err := catalog.NewIDAllocator(t.Context(), transaction)
					if err == nil && allocator.AllocateID() == usedID {
						t.Errorf("id %d was allocated, although a row has the prefix %x", usedID, prefix)
					}
					return err
				})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
}

// A new table with the name and id of a lost one would take over its recovery setting.
func TestIDOfRecoverySettingIsNotAllocatedAfterTheCounterIsLost(t *testing.T) {
	const usedID = 1
	store := kvtest.NewModel()
	err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		transaction.Write(kv.Set(keys.RecoverySetting("accounts", usedID), nil))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	err = kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		allocator, err := catalog.NewIDAllocator(t.Context(), transaction)
		if err == nil && allocator.AllocateID() == usedID {
			t.Errorf("id %d was allocated, although a recovery setting has it", usedID)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestIDOfRecoverySettingIsNotAllocatedAfterTheCounterWentBack(t *testing.T) {
	const usedID = 5
	for lastID, isConsecutive := range map[uint32]bool{usedID - 1: false, usedID: true} {
		store := kvtest.NewModel()
		err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			transaction.Write(kv.Set(keys.RecoverySetting("accounts", usedID), nil))
			return metadata.WriteValue(transaction, keys.LastID(), lastID)
		})
		if err != nil {
			t.Fatal(err)
		}
		err = kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			allocator, err := catalog.NewIDAllocator(t.Context(), transaction)
			if id := allocator.AllocateID(); (id == lastID+1) != isConsecutive {
				t.Errorf("id %d was allocated after %d, and a recovery setting has %d", id, lastID, usedID)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyTheFirstAllocationOfAnIncarnationSkipsIDs(t *testing.T) {
	const minSkippedIDCount = 1 << 20
	store := kvtest.NewModel()
	var previousID uint32
	for step, startsIncarnation := range []bool{false, false, true, false, true, false} {
		if startsIncarnation {
			store.StartIncarnation()
		}
		err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			allocator, err := catalog.NewIDAllocator(t.Context(), transaction)
			id := allocator.AllocateID()
			if startsIncarnation && id <= previousID+minSkippedIDCount || !startsIncarnation && id != previousID+1 {
				t.Errorf("step %d allocated id %d after %d; a new incarnation: %v", step, id, previousID, startsIncarnation)
			}
			previousID = id
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
