package read

import (
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file decides when a read can use a large item's head without its chunks.

// projectsOnlyHead reports whether projection selects nothing from the chunks of image.
func projectsOnlyHead(projection *expr.Projection, image *record.Image) bool {
	return projection != nil && !image.MayBeChunked(projection.AttributeNames()...)
}

// skipUnusedChunks skips the chunks that neither the filter nor the response needs.
func (p *pageReader) skipUnusedChunks(images []record.Image) {
	request := p.request
	for i := range images {
		image := &images[i]
		if !image.NeedsLoad() || image.MayBeChunked(request.Filter.AttributeNames()...) ||
			(p.index != nil && !index.CanSkipChunks(p.table, image, p.reader.chunkSize)) {
			continue
		}
		if request.Select == SelectCount || projectsOnlyHead(request.Projection, image) || !p.matchesFilter(image.GetPartialItem()) {
			image.SkipChunks()
		}
	}
}
