package stream

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestReaderServesNewIteratorsAfterAnotherNodeClosesRestoredShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, table := t.Context(), kvtest.NewModel(), &catalog.Table{Name: "payments"}
		runTransaction := func(body func(*kv.Transaction) error) {
			laminatest.RequireNoError(t, kv.RunTransaction(ctx, store, kv.PriorityDefault, body))
		}
		createIterator := func() (iterator string) {
			runTransaction(func(transaction *kv.Transaction) error {
				descriptor, err := ReadDescriptor(ctx, transaction, table.Name, table.LatestStreamLabel)
				laminatest.RequireNoError(t, err)
				shards, err := descriptor.ListShards(ctx, transaction, GetAllShardNumbers(), 0)
				laminatest.RequireNoError(t, err)
				iterator, err = descriptor.CreateIterator(ctx, transaction, shards[0], IteratorStart{Type: TrimHorizon})
				return err
			})
			return iterator
		}
		runTransaction(func(transaction *kv.Transaction) error {
			return Enable(ctx, transaction, table, 1, catalog.StreamView("KEYS_ONLY"), 1)
		})
		reader, oldIterator := NewReader(store, nil), createIterator()
		_, err := reader.GetRecords(ctx, oldIterator, MaxPageRecords)
		laminatest.RequireNoError(t, err)

		runTransaction(func(transaction *kv.Transaction) error { return CloseRestoredShards(ctx, transaction, table, 1, nil) })
		_, err = reader.GetRecords(ctx, createIterator(), MaxPageRecords)
		laminatest.RequireNoError(t, err)
		if _, err := reader.GetRecords(ctx, oldIterator, MaxPageRecords); !errors.Is(err, ErrExpiredIterator) {
			t.Errorf("the old iterator returns %v, expected %v", err, ErrExpiredIterator)
		}
	})
}
