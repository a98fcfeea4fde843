package bench

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/digest"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// This file has the variants of a payment that contend for accounts.

// contention is how a workload's payments use the accounts. The zero value is that of Peak.
type contention struct {
	// hasFees means that a payment also credits one of the last feeAccountCount merchants.
	hasFees bool
	// hasEdits and hasChecks add editInterval's updates, and checkedFraction's ConditionChecks, on merchants.
	hasEdits, hasChecks bool
	// payersAreMerchants means that payers have the merchants' skew.
	payersAreMerchants bool
	// isTransfer means that both accounts are among the first transferAccountCount, that debits set
	// debited_at, and that no Settle follows.
	isTransfer bool
	// isNested means that the balance is in a map.
	isNested bool
	// hasTotals means that debits also add to total_out, and credits to total_in.
	hasTotals bool
	// hasEntries means that a payment records the hot account's new balance and entry count.
	hasEntries bool
	// accountIndexKey, unless nil, is the key of a global index of the accounts that projects ALL.
	accountIndexKey []string
}

const (
	feeAccountCount      int64         = 16
	feeAmount            int64         = 30
	editInterval         time.Duration = time.Second / 20
	checkedFraction      float64       = 0.01
	transferAccountCount int64         = 50
	// hotTransferFraction of the transfers debit or credit account 0.
	hotTransferFraction float64 = 0.4

	accountIndexName string = "by_account"
)

var contentions map[Workload]contention = map[Workload]contention{
	HotProjected:     {accountIndexKey: []string{"email"}},
	FeeShards:        {hasFees: true},
	FeeShardsEdited:  {hasFees: true, hasEdits: true},
	FeeShardsChecked: {hasFees: true, hasChecks: true},
	FeeShardsNested:  {hasFees: true, isNested: true},
	Wallets:          {payersAreMerchants: true},
	WalletsTotals:    {payersAreMerchants: true, hasTotals: true},
	WalletsIndexed:   {payersAreMerchants: true, accountIndexKey: []string{"currency", "updated_at"}},
	Transfers:        {isTransfer: true, hasTotals: true, accountIndexKey: []string{"currency", "debited_at"}},
	Ledger:           {hasEntries: true},
}

// merchantsPay reports whether the balances of merchants also fall.
func (c *contention) merchantsPay() bool { return c.payersAreMerchants || c.isTransfer }

// chooseContendedAccounts replaces the accounts of p, if the workload has others than Peak.
func (d *dataset) chooseContendedAccounts(random *rand.Rand, p *payment) {
	switch {
	case d.payersAreMerchants:
		for p.payer = p.merchant; p.payer == p.merchant; {
			p.payer = d.sampleMerchant(random)
		}
	case d.isTransfer:
		otherCount := min(transferAccountCount, d.accountCount) - 1
		first := random.Int64N(otherCount)
		p.payer, p.merchant = 1+first, 1+(first+1+random.Int64N(otherCount-1))%otherCount
		switch sample := random.Float64(); {
		case sample < hotTransferFraction/2:
			p.payer = 0
		case sample < hotTransferFraction:
			p.merchant = 0
		}
	}
}

// posting is one account's part in a payment. The amount of a debit is negative.
type posting struct{ account, amount int64 }

// appendPostings appends the debit of p, and then its credits.
func (d *dataset) appendPostings(postings []posting, p *payment) []posting {
	postings = append(postings, posting{p.payer, -p.amount})
	count := min(feeAccountCount, d.merchantCount)
	feeAccount := d.merchantCount - 1 - int64(digest.Mix(uint64(p.number))%uint64(count))
	if !d.hasFees || feeAccount == p.merchant {
		return append(postings, posting{p.merchant, p.amount})
	}
	return append(postings, posting{p.merchant, p.amount - feeAmount}, posting{feeAccount, feeAmount})
}

// appendBalanceUpdate appends a posting of p to a list of TransactItems.
func (g *generator) appendBalanceUpdate(body []byte, p *payment, posting posting) []byte {
	data, isDebit := g.data, posting.amount < 0
	path, operator, totalName := "balance", "+", "total_in"
	if data.isNested {
		path = "balance.USD"
	}
	body = g.appendAccountKey(append(body, `,{"Update":{`...), posting.account)
	if isDebit {
		operator, totalName = "-", "total_out"
	}
	switch {
	case isDebit && data.workload != TokenOnly:
		body = wire.Append(body, `,"ConditionExpression":"`, path, ` >= :amount"`)
	case !isDebit && data.isTransfer:
		body = append(body, `,"ConditionExpression":"attribute_not_exists(closed_at)"`...)
	}
	body = wire.Append(body, `,"UpdateExpression":"SET `, path, " = ", path, " ", operator, " :amount")
	body = append(body, ", updated_at = :now"...)
	if isDebit && data.isTransfer {
		body = append(body, ", debited_at = :now"...)
	}
	if data.workload == HotOrdinary {
		// It changes nothing, but rules out a commit-time add.
		body = append(body, ", currency = if_not_exists(currency, :now)"...)
	}
	if data.hasTotals {
		body = wire.Append(body, " ADD ", totalName, " :amount")
	}
	values := `","ExpressionAttributeValues":{`
	if data.hasEntries && posting.account == data.hotMerchant {
		values = ` ADD entry_count :one","ExpressionAttributeValues":{":one":{"N":"1"},`
	}
	body = wire.Append(body, values, `":amount":{"N":"`)
	body = append(strconv.AppendInt(body, max(posting.amount, -posting.amount), 10), `"},":now":{"S":"`...)
	return append(data.appendTimestamp(body, p.createdAt), `"}}}}`...)
}

// appendMerchantCheck may append a ConditionCheck, which holds, of a merchant that has none of postings.
func (w *worker) appendMerchantCheck(body []byte, postings []posting) []byte {
	if !w.data.hasChecks || w.random.Float64() >= checkedFraction {
		return body
	}
	merchant := w.data.sampleMerchant(w.random)
	for _, posting := range postings {
		if posting.account == merchant {
			return body
		}
	}
	body = w.appendAccountKey(append(body, `,{"ConditionCheck":{`...), merchant)
	return append(body, `,"ConditionExpression":"attribute_not_exists(closed_at)"}}`...)
}

// sendEdit sets an attribute of a merchant that no payment uses. The checks of the stream cover it.
func (w *worker) sendEdit(ctx context.Context, call *scheduledCall) {
	body := w.appendAccountKey(append(w.body[:0], '{'), w.data.sampleMerchant(w.random))
	body = append(body, `,"UpdateExpression":"SET risk_score = :score","ExpressionAttributeValues":{":score":{"N":"`...)
	w.body = append(strconv.AppendInt(body, w.random.Int64N(1000), 10), `"}}}`...)
	request := wire.Request{Operation: wire.UpdateItem, Body: w.body, IdempotencyKey: w.generateToken()}
	w.sendWrite(ctx, call, request, func(err error) {
		if err != nil {
			w.violations.addViolation(CheckResponse, "the edit of a merchant returned %s", formatResult(err))
		}
	})
}
