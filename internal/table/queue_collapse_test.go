package table

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// drawExclusiveWalletPayment returns a put of a payment, and exclusive updates of two wallets from wallets.
func drawExclusiveWalletPayment(wallets *rand.Zipf, paymentIndex int) *WriteRequest {
	payerIndex, payeeIndex := wallets.Uint64(), wallets.Uint64()
	for payeeIndex == payerIndex {
		payeeIndex = wallets.Uint64()
	}
	payer, payee := formatID("wallet", int(payerIndex)), formatID("wallet", int(payeeIndex))
	request := makeExclusive(&WriteRequest{Operation: TransactWriteItems, Actions: []Action{makeCredit(payer, 1), makeCredit(payee, 1)}})
	request.Actions = append(request.Actions, makePayment(formatID("payment", paymentIndex), payer, payee, 1).Actions[0])
	return request
}

// The load is an open loop that starts at its full rate. extraDelay makes a plain write take 330 ms, so that
// the queues fail to merge at a call rate that is cheap to simulate.
func TestExclusiveWalletPaymentsCommitOnManyAPINodes(t *testing.T) {
	const (
		apiNodeCount, walletCount = 48, 3333
		extraDelay                = 40 * time.Millisecond
		callCount, callsPerSecond = 5600, 1400
		maxLatency                = 2 * time.Second // Six plain writes, in simulated time.
	)
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startBuiltInClusterWithAPINodes(t, apiNodeCount, extraDelay)
		wallets := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, walletCount-1)
		var calls sync.WaitGroup
		var failedCount, slowCount atomic.Int64
		for i := range callCount {
			request := drawExclusiveWalletPayment(wallets, i)
			calls.Go(func() {
				startTime := time.Now()
				if cluster.tryWrite(t, cluster.nodes[i%apiNodeCount], request) != nil {
					failedCount.Add(1)
				} else if time.Since(startTime) > maxLatency {
					slowCount.Add(1)
				}
			})
			time.Sleep(time.Second / callsPerSecond)
		}
		calls.Wait()
		if failedCount.Load() == callCount {
			t.Fatalf("all %d calls failed, expected some to commit", callCount)
		}
		laminatest.LogExpectedFailure(t, failedCount.Load()+slowCount.Load() > 0, fmt.Sprintf(
			"of %d calls, %d failed and %d took over %v, expected none", callCount, failedCount.Load(), slowCount.Load(), maxLatency))
	})
}
