package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// duplicateFraction of the writes are sent twice, half of those concurrently.
const duplicateFraction = 0.05

// writeResult is the outcome of one copy of a write.
type writeResult struct {
	body []byte // of a success
	err  error
}

// generateToken does not use the seed: a run that repeats a seed must not replay the earlier run's results.
func (w *worker) generateToken() []byte {
	w.token = appendHex(appendHex(w.token[:0], rand.Uint64(), 16), rand.Uint64(), 16)
	return w.token
}

func (g *generator) appendAccountKey(body []byte, account int64) []byte {
	body = wire.Append(body, `"TableName":"`, g.tableNames[accountsTable], `","Key":{"account_id":{"S":"`)
	return append(appendAccountID(body, account), `"}}`...)
}

func (g *generator) appendPaymentKey(body []byte, p *payment) []byte {
	body = wire.Append(body, `"TableName":"`, g.tableNames[paymentsTable], `","Key":{"payer_id":{"S":"`)
	body = append(appendAccountID(body, p.payer), `"},"payment_id":{"S":"`...)
	return append(g.data.appendPaymentID(body, p.number), `"}}`...)
}

func (w *worker) setPaymentHashes(p *payment, pendingItem []byte) {
	w.item.decode(wire.NewDecoder(pendingItem))
	p.pendingHash = w.item.hash
	p.settledHash = w.data.computeSettledHash(p)
}

// buildPayRequest also sets the hashes of p.
func (w *worker) buildPayRequest(p *payment) wire.Request {
	if w.config.Workload == PartiQLWrites {
		return w.buildPartiQLPayRequest(p)
	}
	if w.data.hasEntries {
		return w.buildEntryPayRequest(p)
	}
	putCondition := `,"ConditionExpression":"attribute_not_exists(payment_id)"`
	if w.config.Workload == TokenOnly {
		putCondition = ""
	}
	body := append(append(w.body[:0], `{"ClientRequestToken":"`...), w.generateToken()...)
	body = wire.Append(body, `","TransactItems":[{"Put":{"TableName":"`, w.tableNames[paymentsTable], `"`, putCondition, `,"Item":`)
	itemOffset := len(body)
	body = w.data.appendPaymentItem(body, p)
	w.setPaymentHashes(p, body[itemOffset:])
	body = append(body, "}}"...)
	postings := w.data.appendPostings(make([]posting, 0, 3), p)
	for _, posting := range postings {
		body = w.appendBalanceUpdate(body, p, posting)
	}
	w.body = append(w.appendMerchantCheck(body, postings), "]}"...)
	return wire.Request{Operation: wire.TransactWriteItems, Body: w.body}
}

func (w *worker) sendPay(ctx context.Context, call *scheduledCall) {
	p := &call.payment
	expectDecline := p.amount >= declinedAmount
	if !expectDecline {
		w.ledger.recordSubmission(p)
	}
	w.sendWrite(ctx, call, w.buildPayRequest(p), func(err error) {
		now := w.getRunTime()
		switch {
		case err == nil && !expectDecline:
			w.ledger.recordPayment(p, now)
			w.recorder.getPeriod(now).addCount(counterPayments, 1)
		case expectDecline && isDecline(err, w.data.getDebitIndex()):
			w.recorder.getPeriod(now).addCount(counterDeclines, 1)
		default:
			w.violations.addViolation(CheckResponse, "Pay of %s (amount exceeds balance: %t) returned %s",
				w.data.formatID(paymentsTable, p.number), expectDecline, formatResult(err))
		}
	})
}

// isDecline reports whether a Pay call was cancelled by the debit's condition alone.
func isDecline(err error, debitIndex int) bool {
	apiError, ok := errors.AsType[*wire.APIError](err)
	var output struct{ CancellationReasons []struct{ Code string } }
	if !ok || apiError.Code != "TransactionCanceledException" || json.Unmarshal(apiError.Body, &output) != nil {
		return false
	}
	reasons := output.CancellationReasons
	for i, reason := range reasons {
		if (i == debitIndex && reason.Code != "ConditionalCheckFailed") || (i != debitIndex && reason.Code != "None") {
			return false
		}
	}
	return len(reasons) >= 3
}

func (w *worker) sendSettle(ctx context.Context, call *scheduledCall) {
	p := &call.payment
	body := w.appendPaymentKey(append(w.body[:0], '{'), p)
	body = append(body, `,"UpdateExpression":"SET #status = :settled, updated_at = :now","ConditionExpression":"#status = :pending",`+
		`"ExpressionAttributeNames":{"#status":"status"},"ExpressionAttributeValues":{":pending":{"S":"`...)
	body = append(w.data.appendStatus(body, statusPending, p.number), `"},":settled":{"S":"`...)
	body = append(w.data.appendStatus(body, statusSettled, p.number), `"},":now":{"S":"`...)
	w.body = append(w.data.appendTimestamp(body, p.createdAt+w.data.settleDelay), `"}}}`...)

	request := wire.Request{Operation: wire.UpdateItem, Body: w.body, IdempotencyKey: w.generateToken()}
	w.sendWrite(ctx, call, request, func(err error) {
		if err != nil {
			w.violations.addViolation(CheckResponse, "Settle of pending payment %s returned %s", w.data.formatID(paymentsTable, p.number), formatResult(err))
			return
		}
		w.ledger.recordSettlement(p, w.getRunTime())
	})
}

// sendWrite sends a write and, for some, a duplicate to another endpoint. It calls
// handleAnswer once with the final answer, or never if every attempt was refused.
func (w *worker) sendWrite(ctx context.Context, call *scheduledCall, request wire.Request, handleAnswer func(error)) {
	request.FirstEndpoint = w.client.SelectEndpoint(nil)
	var duplicateResult <-chan writeResult
	sample := w.random.Float64()
	if sample < duplicateFraction/2 {
		duplicateResult = w.startDuplicate(ctx, call, request, request.FirstEndpoint)
	}
	response, err := w.sendMeasured(ctx, call, request)
	answered := isFinalAnswer(err)
	if answered {
		handleAnswer(err)
		if duplicateResult == nil && sample < duplicateFraction {
			duplicateResult = w.startDuplicate(ctx, call, request, response.Endpoint)
		}
	}
	duplicate := writeResult{err: wire.ErrRefused}
	if duplicateResult != nil {
		duplicate = <-duplicateResult
	}

	switch duplicateAnswered := isFinalAnswer(duplicate.err); {
	case answered && duplicateAnswered:
		w.recorder.getPeriod(call.intendedAt).addCount(counterDuplicates, 1)
		if !bytes.Equal(response.Body, duplicate.body) || formatResult(err) != formatResult(duplicate.err) {
			w.violations.addViolation(CheckDuplicate, "%s of %s returned %s %.200q, but its duplicate returned %s %.200q", request.Operation,
				w.data.formatID(paymentsTable, call.payment.number), formatResult(err), response.Body, formatResult(duplicate.err), duplicate.body)
		}
	case duplicateAnswered:
		handleAnswer(duplicate.err)
	case !answered:
		if err := errors.Join(err, duplicate.err); errors.Is(err, wire.ErrUnknownOutcome) {
			w.abort(fmt.Errorf("the run cannot be checked: %s of %s: %w", request.Operation, w.data.formatID(paymentsTable, call.payment.number), err))
		}
	}
}

// startDuplicate borrows the buffers of request until its result is received.
func (w *worker) startDuplicate(ctx context.Context, call *scheduledCall, original wire.Request, excluded *wire.Endpoint) <-chan writeResult {
	request := original
	request.FirstEndpoint, request.Policy = w.client.SelectEndpoint(excluded), &w.policy
	result := make(chan writeResult, 1)
	go func() {
		caller := w.client.AcquireCaller()
		defer caller.Release()
		response, err := caller.Call(ctx, request)
		w.recorder.recordAttempts(call, &response, w.getRunTime())
		result <- writeResult{bytes.Clone(response.Body), err}
	}()
	return result
}
