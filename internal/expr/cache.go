package expr

import (
	"strings"

	"github.com/beacon-ledger/lamina/internal/base/parsecache"
	"github.com/beacon-ledger/lamina/internal/item"
)

const maxExpressionBytes = 4096

// Cache holds parsed expressions. It is bounded and safe for concurrent use.
type Cache struct{ templates parsecache.Cache[template] }

// NewCache returns an empty cache.
func NewCache() *Cache { return new(Cache) }

// OversizedMessage ends the error for an expression longer than maxExpressionBytes.
const OversizedMessage = "Expression size has exceeded the maximum allowed size;"

// getTemplate returns text parsed with names resolved, and marks the names used.
func (c *Cache) getTemplate(parameter kind, text string, names item.Item, uses placeholderUses) (*template, error) {
	if len(text) > maxExpressionBytes {
		return nil, item.ValidationErrorf(OversizedMessage)
	}
	key := appendCacheKey(make([]byte, 0, 256), parameter, text, names, uses)
	parsed := c.templates.Get(key)
	if parsed != nil {
		return parsed, nil
	}

	// The template outlives the request, so it must not refer to its buffers.
	ownedNames := make(map[string]string, len(names))
	for _, name := range names {
		ownedNames[strings.Clone(name.Name)] = strings.Clone(name.Value.Text())
	}
	parsed, err := parseTemplate(parameter, strings.Clone(text), ownedNames)
	if err == nil {
		c.templates.Put(key, parsed)
	}
	return parsed, err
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
