package table

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestConditionChecksUseOnlyTheReadLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, gate := newOrdersNode(t, Config{Store: kvtest.NewModel()}), admission.NewGate(admission.Config{})
		node.createTable(`"OnDemandThroughput":{"MaxReadRequestUnits":10,"MaxWriteRequestUnits":10}`)
		countAdmitted := func(kind ActionKind) (admittedCount int) {
			for range 20 {
				ticket := new(admission.Ticket)
				ticket.Open(gate, admission.Caller{}, nil)
				must(0, ticket.Start(context.Background(), time.Now(), false))
				action := Action{Kind: kind, TableName: "orders", Item: makeItem("id", "a"), Condition: compileCondition("attribute_not_exists(note)")}
				if _, err := node.Write(ticket, &WriteRequest{Operation: TransactWriteItems, Actions: []Action{action}}); err == nil {
					admittedCount++
				}
				ticket.Release()
			}
			return admittedCount
		}
		requireEqual(t, "admitted checks", countAdmitted(ActionConditionCheck), 5)
		requireEqual(t, "admitted puts", countAdmitted(ActionPut), 5)
	})
}
