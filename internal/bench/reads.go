package bench

import (
	"bytes"
	"context"
	"strconv"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const (
	queryLimit         = 10
	oldestPendingLimit = 25
)

func (w *worker) sendRead(ctx context.Context, call *scheduledCall) {
	var target committedPayment
	if call.kind != callGetAccount {
		var found bool
		target, found = w.ledger.sampleRecent(w.random)
		if !found && call.kind != callOldestPending {
			call.kind = callGetAccount // There is no payment to read yet.
		}
	}
	var key [32]byte
	switch call.kind {
	case callGetAccount:
		w.getAccount(ctx, call)
	case callGetPayment:
		w.getPayment(ctx, call, &target)
	case callQueryPayer:
		w.queryNewest(ctx, call, &paymentIndexes[payerIndex], appendAccountID(key[:0], target.payer), &target)
	case callQueryMerchant:
		w.queryNewest(ctx, call, &paymentIndexes[merchantIndex], appendAccountID(key[:0], target.merchant), &target)
	case callQueryOrder:
		w.queryNewest(ctx, call, &paymentIndexes[orderIndex], w.data.appendOrderID(key[:0], target.number), &target)
	case callOldestPending:
		w.queryOldestPending(ctx, call, w.data.appendStatus(key[:0], statusPending, target.number))
	}
}

// fetchResponse sends w.body and returns the response body, or false if the read failed.
func (w *worker) fetchResponse(ctx context.Context, call *scheduledCall, operation wire.Operation) ([]byte, bool) {
	response, err := w.sendMeasured(ctx, call, wire.Request{Operation: operation, Body: w.body})
	if err != nil && isFinalAnswer(err) {
		w.violations.addViolation(CheckResponse, "%s returned %s", callKindNames[call.kind], formatResult(err))
	}
	return response.Body, err == nil
}

func (w *worker) checkSyntax(call *scheduledCall, decoder *wire.Decoder) bool {
	if err := decoder.Err(); err != nil {
		w.violations.addViolation(CheckResponse, "%s: %v", callKindNames[call.kind], err)
	}
	return decoder.Err() == nil
}

// fetchItem completes the GetItem request in w.body and decodes the result into w.item.
func (w *worker) fetchItem(ctx context.Context, call *scheduledCall) bool {
	w.body = append(w.body, `,"ConsistentRead":true}`...)
	body, ok := w.fetchResponse(ctx, call, wire.GetItem)
	if !ok {
		return false
	}
	decoder := wire.NewDecoder(body)
	if decoder.FindMember("Item") {
		w.item.decode(decoder)
	} else {
		w.item = image{}
	}
	return w.checkSyntax(call, decoder)
}

func (w *worker) getAccount(ctx context.Context, call *scheduledCall) {
	account := w.data.samplePayer(w.random)
	if w.random.IntN(2) == 0 {
		account = w.data.sampleMerchant(w.random)
	}
	minTurnover := w.ledger.getMinTurnover(account)
	w.body = w.appendAccountKey(append(w.body[:0], '{'), account)
	if !w.fetchItem(ctx, call) {
		return
	}
	if id := w.item.values[attributeAccountID]; parseAccountID(id) != account {
		w.violations.addViolation(CheckReadAfterWrite, "GetItem of %s returned account_id %q", w.data.formatID(accountsTable, account), id)
		return
	}
	balance := w.item.getInteger(attributeBalance)
	if turnover := w.ledger.observeBalance(account, balance); turnover < minTurnover {
		w.violations.addViolation(CheckReadAfterWrite, "GetItem of %s returned balance %d, which omits %d cents of earlier payments",
			w.data.formatID(accountsTable, account), balance, minTurnover-turnover)
	}
}

func (w *worker) getPayment(ctx context.Context, call *scheduledCall, target *committedPayment) {
	w.body = w.appendPaymentKey(append(w.body[:0], '{'), &target.payment)
	if !w.fetchItem(ctx, call) {
		return
	}
	mayBePending := target.settledAt == notSettled
	mayBeSettled := w.getRunTime() >= target.createdAt+w.data.settleDelay
	if mayBePending && w.item.hash == target.pendingHash || mayBeSettled && w.item.hash == target.settledHash {
		return
	}
	w.violations.addViolation(CheckReadAfterWrite, "GetItem of %s differs from the acknowledged item (found: %t, status %q, Settle acknowledged: %t)",
		w.data.formatID(paymentsTable, target.number), w.item.exists(), w.item.values[attributeStatus], !mayBePending)
}

// indexQuery selects one page of the entries that have one partition key.
type indexQuery struct {
	index     *indexDefinition
	limit     int
	ascending bool
}

// fetchPage runs a query, checks the keys, order and length of the page, and calls
// visit with each entry in w.item. It reports whether more entries may follow.
func (w *worker) fetchPage(ctx context.Context, call *scheduledCall, query indexQuery, key []byte, visit func()) (truncated, ok bool) {
	keyAttribute := query.index.key[0]
	body := wire.Append(w.body[:0], `{"TableName":"`, w.tableNames[paymentsTable], `","IndexName":"`, query.index.name,
		`","KeyConditionExpression":"#key = :key","ExpressionAttributeNames":{"#key":"`, attributeNames[keyAttribute],
		`"},"ExpressionAttributeValues":{":key":{"S":"`)
	body = wire.Append(append(body, key...), `"}},"ScanIndexForward":`, strconv.FormatBool(query.ascending), `,"Limit":`)
	w.body = append(strconv.AppendInt(body, int64(query.limit), 10), '}')
	body, ok = w.fetchResponse(ctx, call, wire.Query)
	if !ok {
		return false, false
	}

	var previousCreatedAt []byte
	entryCount, valid := 0, true
	decoder := wire.NewDecoder(body)
	lastEvaluatedKey := decodePage(decoder, &w.item, func() {
		createdAt := w.item.values[attributeCreatedAt]
		order := bytes.Compare(previousCreatedAt, createdAt)
		ordered := entryCount == 0 || order == 0 || (order < 0) == query.ascending
		valid = valid && ordered && bytes.Equal(w.item.values[keyAttribute], key)
		previousCreatedAt = createdAt
		entryCount++
		visit()
	})
	if !valid || entryCount > query.limit {
		w.violations.addViolation(CheckResponse, "Query of %s for %s with limit %d returned %d entries: too many, out of order or with another key",
			query.index.name, string(key), query.limit, entryCount)
	}
	return lastEvaluatedKey != nil, w.checkSyntax(call, decoder)
}

// decodePage decodes each item of a Query or Scan response into item and calls visit.
// It returns the text of LastEvaluatedKey, or nil.
func decodePage(decoder *wire.Decoder, item *image, visit func()) (lastEvaluatedKey []byte) {
	for member := range decoder.Members() {
		switch string(member) {
		case "Items":
			for range decoder.Elements() {
				item.decode(decoder)
				visit()
			}
		case "LastEvaluatedKey":
			lastEvaluatedKey = decoder.SkipValue()
		default:
			decoder.SkipValue()
		}
	}
	return lastEvaluatedKey
}

// queryNewest checks that target is in the page, unless newer entries fill the page.
func (w *worker) queryNewest(ctx context.Context, call *scheduledCall, index *indexDefinition, key []byte, target *committedPayment) {
	var scratch [40]byte
	createdAt := w.data.appendTimestamp(scratch[:0], target.createdAt)
	var found, stale, lastIsNewer bool
	truncated, ok := w.fetchPage(ctx, call, indexQuery{index: index, limit: queryLimit}, key, func() {
		lastIsNewer = bytes.Compare(w.item.values[attributeCreatedAt], createdAt) >= 0
		if w.data.parsePaymentID(w.item.values[attributePaymentID]) == target.number {
			found = true
			stale = target.settledAt != notSettled && bytes.HasPrefix(w.item.values[attributeStatus], []byte(statusPending))
		}
	})
	beyondPage := truncated && lastIsNewer
	if ok && (stale || !found && !beyondPage) {
		w.violations.addViolation(CheckReadAfterWrite, "Query of %s for %s omits an acknowledged write of %s (entry found: %t)",
			index.name, string(key), w.data.formatID(paymentsTable, target.number), found)
	}
}

func (w *worker) queryOldestPending(ctx context.Context, call *scheduledCall, status []byte) {
	startedAt := w.getRunTime()
	w.fetchPage(ctx, call, indexQuery{index: &paymentIndexes[statusIndex], limit: oldestPendingLimit, ascending: true}, status, func() {
		if id := w.item.values[attributePaymentID]; w.ledger.wasSettledBefore(w.data.parsePaymentID(id), startedAt) {
			w.violations.addViolation(CheckReadAfterWrite, "Query of the oldest pending payments returned %s after its Settle was acknowledged", id)
		}
	})
}
