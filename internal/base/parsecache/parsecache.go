// Package parsecache holds the results of parsing, by their source text.
//
// An application has a small, fixed set of expressions, so a cache is emptied when it is
// full, and a hit has no recency list to update.
package parsecache

import "sync"

const (
	// MaxBytes bounds the sum of a cache's key lengths, and so its memory: a parsed
	// form takes at most about 100 times the bytes of its text.
	MaxBytes = 512 << 10
	// maxKeyBytes keeps a few very long texts from emptying the cache.
	maxKeyBytes = MaxBytes / 32
)

// Cache is bounded and safe for concurrent use. Its zero value is empty.
type Cache[T any] struct {
	mutex    sync.RWMutex
	values   map[string]*T
	keyBytes int // The sum of the key lengths in values.
}

// Get returns the value under key, or nil.
func (c *Cache[T]) Get(key []byte) *T {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.values[string(key)]
}

// Put may store value, which must be immutable and refer to no request's buffer.
func (c *Cache[T]) Put(key []byte, value *T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(key) > maxKeyBytes || c.values[string(key)] != nil {
		return
	}
	if c.values == nil || c.keyBytes+len(key) > MaxBytes {
		c.values, c.keyBytes = map[string]*T{}, 0
	}
	c.values[string(key)] = value
	c.keyBytes += len(key)
}

// CountKeyBytes returns the sum of the stored keys' lengths.
func (c *Cache[T]) CountKeyBytes() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.keyBytes
}
