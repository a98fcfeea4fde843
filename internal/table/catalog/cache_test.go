package catalog

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// countingStore counts point reads, each of which takes 10 ms.
type countingStore struct {
	kv.Store
	readCount atomic.Int32
}

func (s *countingStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	s.readCount.Add(1)
	time.Sleep(10 * time.Millisecond)
	if ctx.Err() != nil {
		return nil, kv.ErrUnavailable
	}
	return s.Store.Get(ctx, version, keys)
}

// commitChange returns a version that follows change.
func commitChange(t *testing.T, store kv.Store, change func(*kv.Transaction) error) kv.ReadVersion {
	t.Helper()
	commitErr := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, change)
	at, err := store.GetReadVersion(t.Context())
	if err := errors.Join(commitErr, err); err != nil {
		t.Fatal(err)
	}
	return at
}

func writeTable(t *testing.T, store kv.Store, name string, id uint32) kv.ReadVersion {
	return commitChange(t, store, func(transaction *kv.Transaction) error { return Write(transaction, &Table{Name: name, ID: id}) })
}

func TestCacheReturnsTheDescriptorOfEachVersion(t *testing.T) {
	store := kvtest.NewModel()
	cache := NewCache(store)
	versions := []kv.ReadVersion{writeTable(t, store, "other", 9), writeTable(t, store, "orders", 1), writeTable(t, store, "orders", 2), writeTable(t, store, "orders", 3)}
	versions = append(versions, commitChange(t, store, func(transaction *kv.Transaction) error {
		table, err := Read(t.Context(), transaction, "orders")
		Delete(transaction, table)
		return err
	}))
	for _, i := range []int{2, 0, 1, 3, 1, 2, 4, 3, 4, 0, 1} {
		table, err := cache.Get(t.Context(), versions[i], "orders")
		if isAbsent := i == 0 || i == 4; isAbsent != errors.Is(err, ErrTableNotFound) || (!isAbsent && table.ID != uint32(i)) {
			t.Fatalf("version %d gave %+v, %v", i, table, err)
		}
	}
}

func TestCacheReloadsOncePerMetadataVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &countingStore{Store: kvtest.NewModel()}
		cache := NewCache(store)
		first, _ := cache.Get(t.Context(), writeTable(t, store, "orders", 1), "orders")
		store.readCount.Store(0)
		at := writeTable(t, store, "other", 2)
		checkUnchanged := func() {
			if table, err := cache.Get(t.Context(), at, "orders"); err != nil || table != first {
				t.Errorf("Get returned %p, %v; expected the unchanged descriptor %p", table, err, first)
			}
		}
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(checkUnchanged)
		}
		callers.Wait()
		if allocations := testing.AllocsPerRun(100, checkUnchanged); allocations != 0 || store.readCount.Load() != 1 {
			t.Errorf("%v allocations per hit and %d reads, expected 0 and 1", allocations, store.readCount.Load())
		}
	})
}

func TestCacheLoadSurvivesAnotherCallersDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &countingStore{Store: kvtest.NewModel()}
		cache, at := NewCache(store), writeTable(t, store, "orders", 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := cache.Get(ctx, at, "orders"); !errors.Is(err, kv.ErrUnavailable) {
			t.Errorf("the first caller got %v, expected ErrUnavailable", err)
		}
		if _, err := cache.Get(t.Context(), at, "orders"); err != nil {
			t.Errorf("the caller that joined its load got %v", err)
		}
	})
}
