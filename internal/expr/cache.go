package expr

import (
	"strings"
	"sync"

	"github.com/beacon-ledger/lamina/internal/item"
)

const (
	maxExpressionBytes = 4096

	// maxCacheKeyBytes bounds the sum of the key lengths, and so the cache's
	// memory: a template takes at most about 100 times the bytes of its text.
	maxCacheKeyBytes = 512 << 10
)

// Cache holds parsed expressions. It is bounded and safe for concurrent use.
//
// An application has a small, fixed set of expressions, so the cache is emptied
// when it is full, and a hit has no recency list to update.
type Cache struct {
	mutex     sync.RWMutex
	templates map[string]*template
	keyBytes  int // The sum of the key lengths in templates.
}

// NewCache returns an empty cache.
func NewCache() *Cache { return &Cache{templates: map[string]*template{}} }

// OversizedMessage ends the error for an expression longer than maxExpressionBytes.
const OversizedMessage = "Expression size has exceeded the maximum allowed size;"

// getTemplate returns text parsed with names resolved, and marks the names used.
func (c *Cache) getTemplate(parameter kind, text string, names item.Item, uses placeholderUses) (*template, error) {
	if len(text) > maxExpressionBytes {
		return nil, item.ValidationErrorf(OversizedMessage)
	}
	key := appendCacheKey(make([]byte, 0, 256), parameter, text, names, uses)
	c.mutex.RLock()
	parsed := c.templates[string(key)]
	c.mutex.RUnlock()
	if parsed != nil {
		return parsed, nil
	}

	// The template outlives the request, so it must not refer to its buffers.
	ownedNames := make(map[string]string, len(names))
	for _, name := range names {
		ownedNames[strings.Clone(name.Name)] = strings.Clone(name.Value.Text())
	}
	parsed, err := parseTemplate(parameter, strings.Clone(text), ownedNames)
	if err == nil && len(key) <= maxCacheKeyBytes/32 {
		c.putTemplate(string(key), parsed)
	}
	return parsed, err
}

func (c *Cache) putTemplate(key string, parsed *template) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.templates[key] != nil {
		return
	}
	if c.keyBytes+len(key) > maxCacheKeyBytes {
		clear(c.templates)
		c.keyBytes = 0
	}
	c.templates[key] = parsed
	c.keyBytes += len(key)
}

// appendCacheKey appends the text and the attribute names that its placeholders
// stand for. SDK expression builders give unrelated expressions the same text,
// such as "SET #0 = :0", so the text alone does not identify the paths.
func appendCacheKey(key []byte, parameter kind, text string, names item.Item, uses placeholderUses) []byte {
	key = item.AppendName(append(key, byte(parameter)), text)
	for {
		start := strings.IndexByte(text, '#')
		if start < 0 {
			return key
		}
		end := findWordEnd(text, start+1)
		if index := names.Index(text[start:end]); index < 0 {
			key = item.AppendName(key, "") // No valid expression has this key.
		} else if uses.markUsed(index, parameter) {
			key = item.AppendName(key, names[index].Value.Text())
		}
		text = text[end:]
	}
}
