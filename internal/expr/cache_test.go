package expr

import (
	"fmt"
	"sync"
	"testing"

	"github.com/beacon-ledger/lamina/internal/base/parsecache"
	"github.com/beacon-ledger/lamina/internal/item"
)

func TestCacheSeparatesNamesAndValuesAndStaysBounded(t *testing.T) {
	cache := NewCache()
	var workers sync.WaitGroup
	for worker := range 4 {
		workers.Go(func() {
			for i := range 3000 {
				name, value := fmt.Sprintf("%0500d", i), item.Int(int64(worker))
				input := newUpdateInput("SET #0 = :v", value)
				input.Names = []Name{{"#0", name}}
				compiled, compileError := cache.Compile(input)
				actual, err := compiled.Update.Apply(nil)
				if compileError != nil || err != nil || !actual.Equal(item.Item{{Name: name, Value: value}}) {
					t.Errorf("worker %d, request %d: result %v, errors %v, %v", worker, i, actual, compileError, err)
					return
				}
			}
		})
	}
	workers.Wait()
	keyBytes := cache.templates.CountKeyBytes()
	if keyBytes == 0 || keyBytes > parsecache.MaxBytes {
		t.Errorf("the cache holds %d key bytes, expected 1 to %d", keyBytes, parsecache.MaxBytes)
	}
}

func TestCacheHitStillRequiresEveryName(t *testing.T) {
	cache, input := NewCache(), newInput(kindProjection, "#a, #b.#a")
	if _, err := cache.Compile(input); err != nil {
		t.Fatal(err)
	}
	input.Names = []Name{{"#a", "a"}}
	_, err := cache.Compile(input)
	assertValidationError(t, err, "not defined; attribute name: #b")
}
