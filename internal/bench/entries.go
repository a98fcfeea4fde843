package bench

import (
	"strconv"

	"github.com/beacon-ledger/lamina/internal/bench/digest"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// This file has the workload Ledger, in which each payment item is an entry of the hot account. The
// server gives it the account's new balance and entry count, so its client cannot predict them.
//
// A *position* is an entry count with a balance. An entry leads from one position to the next. If the entries
// have no gap, repeated number or wrong balance, their sum leads from the account's first position to its last.

// buildEntryPayRequest is buildPayRequest for a payment that is an entry, and so follows the accounts.
func (w *worker) buildEntryPayRequest(p *payment) wire.Request {
	body := append(append(w.body[:0], `{"ClientRequestToken":"`...), w.generateToken()...)
	body = append(body, `","TransactItems":`...)
	listOffset, sourceIndex := len(body), 0
	for index, posting := range w.data.appendPostings(make([]posting, 0, 2), p) {
		body = w.appendBalanceUpdate(body, p, posting)
		if posting.account == w.data.hotMerchant {
			sourceIndex = index
		}
	}
	body[listOffset] = '[' // It replaces the comma before the first action.
	item := w.data.appendPaymentItem(make([]byte, 0, 1024), p)
	w.setPaymentHashes(p, item)
	w.body = append(w.appendEntryUpdate(body, p, item, sourceIndex), "]}"...)
	return wire.Request{Operation: wire.TransactWriteItems, Body: w.body}
}

// getDebitIndex returns the index of the debit among the actions of a Pay call.
func (c *contention) getDebitIndex() int {
	if c.hasEntries {
		return 0
	}
	return 1
}

// appendEntryUpdate appends an Update that creates the payment item, as a Put of item would. The
// hot account's action has the index sourceIndex.
func (g *generator) appendEntryUpdate(body []byte, p *payment, item []byte, sourceIndex int) []byte {
	body = g.appendPaymentKey(append(body, `,{"Update":{`...), p)
	body = append(body, `,"ConditionExpression":"attribute_not_exists(payment_id)","ExpressionAttributeValues":{`...)
	source := strconv.Itoa(sourceIndex)
	update := wire.Append(make([]byte, 0, 512),
		"SET balance_after = new_value(", source, ", balance), entry_number = new_value(", source, ", entry_count)")
	decoder := wire.NewDecoder(item)
	for name := range decoder.Members() {
		value, target := decoder.SkipValue(), name
		switch string(name) {
		case "payer_id", "payment_id":
			continue
		case "status":
			target = []byte("#status")
		}
		update = append(append(append(append(update, ", "...), target...), " = :"...), name...)
		body = append(append(append(append(append(body, `":`...), name...), `":`...), value...), ',')
	}
	body = append(body[:len(body)-1], `},"ExpressionAttributeNames":{"#status":"status"},"UpdateExpression":"`...)
	return append(append(body, update...), `"}}`...)
}

func (d *dataset) newPosition(entryCount, balance int64) digest.Element {
	return digest.Element{ID: d.hotMerchant, Hash: digest.Mix(uint64(entryCount)) ^ uint64(balance)}
}

// addEntry adds multiplicity times the position after a payment, minus that before it, if it is an entry.
func (d *dataset) addEntry(positions *digest.Digest, item *image, multiplicity int64) {
	if item.values[attributeEntryNumber] == nil && item.values[attributeBalanceAfter] == nil {
		return
	}
	entryNumber, balance := item.getInteger(attributeEntryNumber), item.getInteger(attributeBalanceAfter)
	change := item.getInteger(attributeAmount)
	if parseAccountID(item.values[attributePayerID]) == d.hotMerchant {
		change = -change
	}
	positions.Add(d.newPosition(entryNumber, balance), multiplicity)
	positions.Add(d.newPosition(entryNumber-1, balance-change), -multiplicity)
}

// addAccountPosition adds the position of an account, if it has the entries.
func (d *dataset) addAccountPosition(positions *digest.Digest, account int64, item *image) {
	if d.hasEntries && account == d.hotMerchant {
		positions.Add(d.newPosition(item.getInteger(attributeEntryCount), item.getInteger(attributeBalance)), 1)
	}
}

// auditEntries adds a violation unless the run's entries lead from the first position to the last.
func (g *generator) auditEntries(input *auditInput) {
	reached := input.Before.AccountPosition
	reached.Merge(&input.After.EntryPositions)
	g.compareDigests(CheckRunningBalance, "positions that the entries reach, against the account",
		accountsTable, &input.After.AccountPosition, &reached)
}
