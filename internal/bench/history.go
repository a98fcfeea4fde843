package bench

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// The history is Plan.HistoryCount settled payments that are loaded before the run, so that
// it meets a large table and large indexes. They have the numbers -1, -2 and so on from the
// newest, and change no balance. Each is derived from its number, so none is kept in memory.
const (
	historyInterval = 100 * time.Microsecond
	maxHistoryCount = 100_000_000_000
	// historyWindowCount windows per generator divide the status index's entries for the final checks.
	historyWindowCount = 16
)

// historyEnd follows the newest payment of the history, and precedes any run. It is fixed,
// because the history is loaded before the generators agree on the run's epoch.
var historyEnd = time.Date(1999, time.January, 1, 0, 0, 0, 0, time.UTC)

// getHistoryTime returns the run time at which the payment with a negative number was created.
func (d *dataset) getHistoryTime(number int64) time.Duration {
	return time.Duration(historyEnd.UnixMicro()-d.epoch.UnixMicro())*time.Microsecond + time.Duration(number)*historyInterval
}

// newHistoryPayment returns a payment without its hashes.
func (d *dataset) newHistoryPayment(number int64) payment {
	result := d.samplePayment(rand.New(rand.NewPCG(d.seed, uint64(number))), number, d.getHistoryTime(number))
	result.amount %= declinedAmount
	return result
}

// appendHistoryItem appends the item of a settled payment.
func (d *dataset) appendHistoryItem(buffer []byte, p *payment) []byte {
	offset := len(buffer)
	buffer = d.appendPaymentItem(buffer, p)
	copy(buffer[offset+bytes.Index(buffer[offset:], []byte(statusPending)):], statusSettled) // they have one length
	return buffer
}

// getHistoryTarget returns the payment with a negative number as a read must find it.
func (d *dataset) getHistoryTarget(number int64) committedPayment {
	target := committedPayment{payment: d.newHistoryPayment(number)}
	var item image
	item.decode(wire.NewDecoder(d.appendHistoryItem(make([]byte, 0, 1024), &target.payment)))
	target.settledHash = item.hash
	return target
}

// loadHistory writes this generator's share of the history, oldest first, and returns its summary.
func (g *generator) loadHistory(ctx context.Context) (*tableSummary, error) {
	return g.loadItems(ctx, paymentsTable, g.config.HistoryCount, func(buffer []byte, index int64) []byte {
		p := g.data.newHistoryPayment(index - g.config.HistoryCount)
		return g.data.appendHistoryItem(buffer, &p)
	})
}
