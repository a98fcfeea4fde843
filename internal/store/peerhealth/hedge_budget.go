package peerhealth

import "sync/atomic"

// hedgeCost is the cost of one hedge in credits.
const hedgeCost = 10

// HedgeBudget keeps hedges from multiplying the load of a store that is slow
// everywhere. Its zero value is full.
type HedgeBudget struct{ debt atomic.Int64 }

// Deposit adds the credits that one unhedged message earns.
func (b *HedgeBudget) Deposit(credit int64) {
	if b.debt.Load() > 0 {
		b.debt.Add(-credit)
	}
}

// TryWithdraw reports whether a hedge may be sent. A full budget allows burstCount hedges. A refusal
// earns one credit, so a message to a silent node is hedged even if no other message is sent.
func (b *HedgeBudget) TryWithdraw(burstCount int64) bool {
	if b.debt.Load() >= burstCount*hedgeCost {
		b.Deposit(1)
		return false
	}
	b.debt.Add(hedgeCost)
	return true
}
