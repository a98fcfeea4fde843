package client

import "sync/atomic"

const (
	// hedgeCost is the cost of one hedge in credits.
	hedgeCost = 10

	// In the long run about a fifth of the read messages are hedged at most. The
	// burst covers the messages in flight when a node fails.
	hedgeCreditPerRead = 2
	readHedgeBurst     = 200

	// In the long run the budget allows one hedge for two batches, which adds a sixth to the load of the log nodes.
	hedgeCreditPerBatch = 5
	appendHedgeBurst    = 16
)

// hedgeBudget keeps hedges from multiplying the load of a store that is slow
// everywhere. Its zero value is full.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) deposit(credit int64) {
	if b.debt.Load() > 0 {
		b.debt.Add(-credit)
	}
}

// tryWithdraw reports whether a hedge may be sent. A full budget allows burstCount hedges. A refusal
// earns one credit, so a message to a silent node is hedged even if no other message is sent.
func (b *hedgeBudget) tryWithdraw(burstCount int64) bool {
	if b.debt.Load() >= burstCount*hedgeCost {
		b.deposit(1)
		return false
	}
	b.debt.Add(hedgeCost)
	return true
}
