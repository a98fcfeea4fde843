package catalog

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// Cache holds descriptors under the metadata version at which they were read.
// It is safe for concurrent use. A hit takes no lock and allocates nothing.
type Cache struct {
	store kv.Store
	loads singleflight.Group
	// slots is copied on write, under mutex. Missing tables have no slot, so
	// requests for arbitrary names cannot grow it.
	slots atomic.Pointer[map[string]*cacheSlot]
	mutex sync.Mutex
}

// cacheSlot holds a table's entries for its two newest metadata versions,
// newest first: calls at both are in flight around a change.
type cacheSlot = atomic.Pointer[[2]cacheEntry]

type cacheEntry struct {
	metadataVersion kv.Version
	encoded         []byte
	table           *Table
}

// NewCache returns an empty cache that loads from store.
func NewCache(store kv.Store) *Cache {
	cache := &Cache{store: store}
	cache.slots.Store(&map[string]*cacheSlot{})
	return cache
}

// Get returns the descriptor of tableName as of at, or ErrTableNotFound. The
// pointer stays the same while the descriptor is unchanged.
func (c *Cache) Get(ctx context.Context, at kv.ReadVersion, tableName string) (*Table, error) {
	if table := c.findTable(at.MetadataVersion, tableName); table != nil {
		return table, nil
	}
	return c.awaitLoad(ctx, at, keys.TableDescriptor(tableName))
}

func (c *Cache) findTable(metadataVersion kv.Version, tableName string) *Table {
	if slot := (*c.slots.Load())[tableName]; slot != nil {
		entries := slot.Load()
		for i := range entries {
			if entries[i].metadataVersion == metadataVersion {
				return entries[i].table
			}
		}
	}
	return nil
}

// awaitLoad shares one store read among the concurrent misses for a table and
// metadata version. It takes the key, not the name, because the name may alias
// a request buffer and the read can outlive the request.
func (c *Cache) awaitLoad(ctx context.Context, at kv.ReadVersion, key []byte) (*Table, error) {
	loadKey := strconv.FormatUint(uint64(at.MetadataVersion), 10) + string(key)
	for {
		isOwnLoad := false
		results := c.loads.DoChan(loadKey, func() (any, error) {
			isOwnLoad = true
			return c.loadTable(ctx, at, key)
		})
		select {
		case <-ctx.Done():
			return nil, errors.Join(kv.ErrUnavailable, ctx.Err())
		case result := <-results:
			// Another caller's deadline or old version must not fail this one.
			if result.Err == nil || isOwnLoad || errors.Is(result.Err, ErrTableNotFound) {
				return result.Val.(*Table), result.Err
			}
		}
	}
}

func (c *Cache) loadTable(ctx context.Context, at kv.ReadVersion, key []byte) (*Table, error) {
	tableName := string(key[len(keys.TableDescriptor("")):])
	if table := c.findTable(at.MetadataVersion, tableName); table != nil {
		return table, nil
	}
	values, err := c.store.Get(ctx, at.Version, [][]byte{key})
	if err != nil {
		return nil, err
	}
	entry := cacheEntry{metadataVersion: at.MetadataVersion, encoded: bytes.Clone(values[0])}
	entry.table, err = c.resolveTable(ctx, at, tableName, entry.encoded)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot := (*c.slots.Load())[tableName]
	var newest cacheEntry
	if slot != nil {
		newest = slot.Load()[0]
	}
	if errors.Is(err, ErrTableNotFound) && slot != nil && newest.metadataVersion < entry.metadataVersion {
		c.replaceSlot(tableName, nil)
	}
	if err != nil {
		return nil, err
	}
	switch {
	case slot == nil:
		slot = new(cacheSlot)
		slot.Store(&[2]cacheEntry{entry, entry})
		c.replaceSlot(tableName, slot)
	case entry.metadataVersion > newest.metadataVersion:
		slot.Store(&[2]cacheEntry{entry, newest})
	default:
		slot.Store(&[2]cacheEntry{newest, entry})
	}
	return entry.table, nil
}

// resolveTable returns the cached descriptor if encoded is unchanged. Otherwise it
// decodes it, and reads its settings from the table's tags.
func (c *Cache) resolveTable(ctx context.Context, at kv.ReadVersion, tableName string, encoded []byte) (*Table, error) {
	if slot := (*c.slots.Load())[tableName]; slot != nil {
		if newest := slot.Load()[0]; bytes.Equal(newest.encoded, encoded) {
			return newest.table, nil
		}
	}
	table, err := decodeTable(tableName, encoded)
	if err != nil {
		return nil, err
	}
	if table.IsCreating {
		return nil, ErrTableNotFound
	}
	tags, err := metadata.ReadValue[map[string]string](ctx, kv.NewTransaction(c.store, at), keys.TableTags(table.ID))
	if err != nil {
		return nil, err
	}
	if tags != nil {
		table.Settings = ParseSettings(*tags)
	}
	return table, nil
}

// maxCachedTables bounds the slots left by tables that were deleted and never
// requested again.
const maxCachedTables = 4096

// replaceSlot sets the slot of tableName, or removes it if slot is nil. The
// caller holds c.mutex.
func (c *Cache) replaceSlot(tableName string, slot *cacheSlot) {
	slots := maps.Clone(*c.slots.Load())
	delete(slots, tableName)
	if len(slots) >= maxCachedTables {
		clear(slots)
	}
	if slot != nil {
		slots[tableName] = slot
	}
	c.slots.Store(&slots)
}
