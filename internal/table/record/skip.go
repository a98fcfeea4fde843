package record

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// A call that needs no chunked attribute does not read the chunks. One
// placeholder attribute of the same Size replaces their content, so size limits,
// page boundaries and capacity units equal those of the loaded item.

// placeholderName is not a legal attribute name, and sorts before all of them.
const placeholderName = ""

var placeholderPadding = strings.Repeat("\x00", item.MaxSize)

// nameFilter is a Bloom filter of attribute names.
// Stored format: its bits, and so hashName.
type nameFilter uint64

func hashName(name string) nameFilter {
	hash := xxh3.HashString(name)
	return 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

func buildNameFilter(attributes item.Item) (filter nameFilter) {
	for _, attribute := range attributes {
		filter |= hashName(attribute.Name)
	}
	return filter
}

// MayBeChunked returns false only if none of the top-level names is in m's chunks.
func (m *Image) MayBeChunked(names ...string) bool {
	return m.chunks != nil && slices.ContainsFunc(names, func(name string) bool {
		bits := hashName(name)
		return name == placeholderName || (m.chunks.names&bits == bits && m.Inline.Index(name) < 0)
	})
}

// NeedsLoad reports whether m has chunks that are neither loaded nor skipped.
func (m *Image) NeedsLoad() bool { return m.chunks != nil && m.Item == nil }

// GetPartialItem returns the inline attributes of a chunked image and the placeholder.
func (m *Image) GetPartialItem() item.Item {
	return m.Inline.With(placeholderName, item.String(placeholderPadding[:m.chunks.size]))
}

// SkipChunks sets Item to GetPartialItem, instead of Load. The caller must not
// return or store the whole Item, nor look up a name that MayBeChunked.
func (m *Image) SkipChunks() { m.Item = m.GetPartialItem() }

// IsSkippable reports whether m NeedsLoad, and its placeholder is too large for a
// writer to copy into a head or an index entry.
func (s ChunkSize) IsSkippable(m *Image) bool {
	return m.NeedsLoad() && m.chunks.size > s.getMaxUnchunkedSize()
}

// KeepsChunks reports whether BuildImage needs no new chunk for updated, which is
// the result of an update of a partial item.
func (s ChunkSize) KeepsChunks(table *catalog.Table, updated item.Item) bool {
	_, chunked := s.partitionAttributes(table, updated)
	return len(chunked) == 1
}
