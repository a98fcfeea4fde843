package bench

import (
	"strconv"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// buildPartiQLPayRequest returns the ExecuteTransaction call that has the effect of buildPayRequest's.
// It also sets the hashes of p.
func (w *worker) buildPartiQLPayRequest(p *payment) wire.Request {
	item := w.data.appendPaymentItem(nil, p)
	w.setPaymentHashes(p, item)
	var attributes, parameters []byte // each element has a leading comma
	decoder := wire.NewDecoder(item)
	for name := range decoder.Members() {
		attributes = wire.Append(attributes, ",'", string(name), "': ?")
		parameters = append(append(parameters, ','), decoder.SkipValue()...)
	}
	body := append(append(w.body[:0], `{"ClientRequestToken":"`...), w.generateToken()...)
	body = wire.Append(body, `","TransactStatements":[{"Statement":"INSERT INTO \"`, w.tableNames[paymentsTable], `\" VALUE {`, string(attributes[1:]),
		`}","Parameters":[`, string(parameters[1:]), "]}")
	body = w.appendBalanceStatement(body, p, p.payer, "-", " AND balance >= ?")
	body = w.appendBalanceStatement(body, p, p.merchant, "+", "")
	w.body = append(body, "]}"...)
	return wire.Request{Operation: wire.ExecuteTransaction, Body: w.body}
}

// appendBalanceStatement appends an UPDATE of account. A condition that is not empty has the amount as its one parameter.
func (g *generator) appendBalanceStatement(body []byte, p *payment, account int64, operator, condition string) []byte {
	amount := `{"N":"` + strconv.FormatInt(p.amount, 10) + `"}`
	body = wire.Append(body, `,{"Statement":"UPDATE \"`, g.tableNames[accountsTable], `\" SET balance = balance `, operator,
		` ? SET updated_at = ? WHERE account_id = ?`, condition, `","Parameters":[`, amount, `,{"S":"`)
	body = append(g.data.appendTimestamp(body, p.createdAt), `"},{"S":"`...)
	body = append(appendAccountID(body, account), `"}`...)
	if condition != "" {
		body = wire.Append(body, ",", amount)
	}
	return append(body, "]}"...)
}
