package main

import (
	cryptorand "crypto/rand"
	"log"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/arrival"
	"github.com/beacon-ledger/lamina/internal/bench/digest"
)

type callKind int

const (
	callPay callKind = iota
	callSettle
	callGetAccount
	callGetPayment
	callQueryPayer
	callQueryMerchant
	callQueryOrder
	callOldestPending // not counted as throughput
)

// arrivalMix holds the 19 of 22 calls that arrive independently. Each committed Pay adds one Settle.
var arrivalMix = [...]callKind{
	callPay, callPay, callPay,
	callGetAccount, callGetAccount, callGetAccount, callGetAccount, callGetAccount, callGetAccount, callGetAccount, callGetAccount,
	callGetPayment, callGetPayment, callGetPayment, callGetPayment, callGetPayment,
	callQueryPayer, callQueryMerchant, callQueryOrder,
}

const (
	arrivalShare          = 19 / (22 - 3*declinedFraction)
	duplicateFraction     = 0.05 // of the writes; half of the duplicates are concurrent
	settleDelay           = 2 * time.Second
	oldestPendingInterval = time.Second / 20
	maxQueueDelay         = 2 * time.Second // an open-loop call that waited longer is dropped
)

type scheduledCall struct {
	kind       callKind
	intendedAt time.Time
	payment    *payment // for callPay and callSettle
}

// generator sends the calls and records their results.
type generator struct {
	*dataset
	statistics
	db                       *postgreSQL
	measureStart, measureEnd time.Time
	violationCount           atomic.Int64

	mutex       sync.Mutex
	committed   []*payment // in acknowledgement order
	settleIndex int        // index in committed of the next payment to settle

	stream streamState
}

func newGenerator(data *dataset, db *postgreSQL) *generator {
	g := &generator{dataset: data, db: db}
	g.stream.balances = g.computeExpectedBalances()
	return g
}

func (g *generator) isMeasured(instant time.Time) bool {
	return !instant.Before(g.measureStart) && instant.Before(g.measureEnd)
}

// driveLoad returns when every call has ended. In an open loop, arrivals are a Poisson
// process. In a closed loop, the scheduler blocks on short queues, which preserves the mix.
func (g *generator) driveLoad(timer arrival.Timer) {
	queueCapacity := 1 << 20
	if g.Rate == 0 {
		queueCapacity = 256
	}
	reads, writes := make(chan scheduledCall, queueCapacity), make(chan scheduledCall, queueCapacity)
	var workers sync.WaitGroup
	for index := range g.ReaderCount + g.WriterCount {
		queue := reads
		if index >= g.ReaderCount {
			queue = writes
		}
		workers.Go(func() { g.runWorker(queue, rand.New(rand.NewPCG(g.Seed, uint64(index+1)))) })
	}

	random := rand.New(rand.NewPCG(g.Seed, 0))
	nextArrival, nextOldestPending := time.Now(), time.Now()
	var paymentCount uint64
	for now := time.Now(); now.Before(g.measureEnd); now = time.Now() {
		for _, p := range g.dequeueSettlements(now) {
			writes <- scheduledCall{callSettle, p.settleAt, p}
		}
		for ; nextOldestPending.Before(now); nextOldestPending = nextOldestPending.Add(oldestPendingInterval) {
			reads <- scheduledCall{callOldestPending, nextOldestPending, nil}
		}
		if g.Rate == 0 {
			nextArrival = now
		} else if nextArrival.After(now) {
			timer.Wait(time.Until(nextArrival))
			continue
		}
		if kind := arrivalMix[random.IntN(len(arrivalMix))]; kind == callPay {
			paymentCount++
			writes <- scheduledCall{kind, nextArrival, g.samplePayment(random, paymentCount, nextArrival)}
		} else {
			reads <- scheduledCall{kind, nextArrival, nil}
		}
		if g.Rate > 0 {
			nextArrival = nextArrival.Add(time.Duration(random.ExpFloat64() / (g.Rate * arrivalShare) * float64(time.Second)))
		}
	}
	close(reads)
	close(writes)
	workers.Wait()
}

func (g *generator) dequeueSettlements(now time.Time) []*payment {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	firstIndex := g.settleIndex
	for g.settleIndex < len(g.committed) && g.committed[g.settleIndex].settleAt.Before(now) {
		g.settleIndex++
	}
	return g.committed[firstIndex:g.settleIndex]
}

// sampleCommitted returns an acknowledged payment of log-uniform age, or nil if there is none.
func (g *generator) sampleCommitted(random *rand.Rand) *payment {
	g.mutex.Lock()
	committed := g.committed
	g.mutex.Unlock()
	if len(committed) == 0 {
		return nil
	}
	age := int(math.Pow(float64(len(committed)+1), random.Float64()))
	return committed[max(len(committed)-age, 0)]
}

func (g *generator) runWorker(queue <-chan scheduledCall, random *rand.Rand) {
	for call := range queue {
		if g.Rate == 0 {
			call.intendedAt = time.Now()
			if call.kind == callPay {
				call.payment.createdAt = call.intendedAt // Stream lag is measured from it.
			}
		}
		switch {
		case time.Since(call.intendedAt) > maxQueueDelay:
			g.recordCall(call, &g.droppedCount)
		case call.payment != nil:
			g.sendWrite(call, random)
		default:
			g.sendRead(call.kind, random)
			g.recordCall(call, &g.answeredCount)
		}
	}
}

func (g *generator) sendWrite(call scheduledCall, random *rand.Rand) {
	p := call.payment
	token := requestToken{requestHash: int64(digest.Mix(2*p.number + uint64(call.kind)))}
	cryptorand.Read(token.id[:])
	expected := resultCommitted
	if p.amount >= declinedAmount {
		expected = resultDeclined
	}
	sendRequest := func() {
		var result string
		var err error
		if call.kind == callPay {
			result, err = g.db.sendPay(token, g.buildPaymentValues(p))
		} else {
			result, err = g.db.sendSettle(token, g.accountIDs[p.payer], g.formatPaymentID(p), call.intendedAt)
		}
		if err != nil {
			log.Fatalf("write of kind %d for payment %d has an unknown outcome: %v", call.kind, p.number, err)
		}
		if result != expected {
			g.addViolation("write of kind %d for payment %d returned %q, expected %q", call.kind, p.number, result, expected)
		}
	}

	var duplicate sync.WaitGroup
	sample := random.Float64()
	if sample < duplicateFraction/2 {
		duplicate.Go(sendRequest)
	}
	sendRequest()
	g.recordCall(call, &g.answeredCount)
	if call.kind == callSettle {
		p.isSettled.Store(true)
	} else if expected == resultCommitted {
		g.recordCommit(p)
	}
	if sample >= duplicateFraction/2 && sample < duplicateFraction {
		sendRequest()
	}
	duplicate.Wait()
	if sample < duplicateFraction && g.isMeasured(call.intendedAt) {
		g.duplicateCount.Add(1)
	}
}

func (g *generator) recordCommit(p *payment) {
	now := time.Now()
	if g.isMeasured(now) {
		g.paymentCount.Add(1)
	}
	p.settleAt = now.Add(settleDelay)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.committed = append(g.committed, p)
}

func (g *generator) sendRead(kind callKind, random *rand.Rand) {
	var target *payment
	if kind != callGetAccount {
		target = g.sampleCommitted(random)
	}
	var err error
	rowCount := 1
	switch {
	case kind == callOldestPending:
		_, err = g.db.queryIndex(kind, statusPending)
	case target == nil:
		account := g.samplePayer(random)
		if random.IntN(2) == 0 {
			account = g.sampleMerchant(random)
		}
		rowCount, err = g.db.getAccount(g.accountIDs[account])
	case kind == callGetPayment:
		wasSettled := target.isSettled.Load()
		var status string
		status, err = g.db.getPayment(g.accountIDs[target.payer], g.formatPaymentID(target))
		if status != statusSettled && (wasSettled || status != statusPending) {
			g.addViolation("payment %d has status %q (Settle acknowledged: %t)", target.number, status, wasSettled)
		}
	case kind == callQueryPayer:
		rowCount, err = g.db.queryIndex(kind, g.accountIDs[target.payer])
	case kind == callQueryMerchant:
		rowCount, err = g.db.queryIndex(kind, g.accountIDs[target.merchant])
	case kind == callQueryOrder:
		rowCount, err = g.db.queryIndex(kind, g.formatOrderID(target))
	}
	if err != nil || rowCount == 0 {
		g.addViolation("read of kind %d returned %d rows and error %v, expected at least 1 row", kind, rowCount, err)
	}
}
