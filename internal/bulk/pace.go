package bulk

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/admission"
)

// The costs of package admission for the steps of a load. They follow the steps' CPU time.
const (
	bufferedByteCost  = 2 // includes encoding the row
	comparisonCost    = 8
	keyFetchCost      = 32
	copiedByteCost    = 1
	committedByteCost = 3

	// sliceCost is the work between two waits, which takes under a millisecond.
	sliceCost = 256 << 10
)

// pacer makes one goroutine's work yield to the node's calls.
type pacer struct {
	ctx         context.Context
	unpacedCost int
}

func (p *pacer) chargeCost(cost int) {
	p.unpacedCost += cost
	if p.unpacedCost >= sliceCost {
		p.waitForTurn()
	}
}

func (p *pacer) waitForTurn() {
	_ = admission.PaceLoad(p.ctx, p.unpacedCost) // The next write reports the end of p.ctx.
	p.unpacedCost = 0
}
