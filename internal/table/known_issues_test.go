package table

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/token"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// runDelayedCredit commits a credit, lets its token record expire, moves the store's
// clock by wallTimeShift, and then delivers delayed, which is another attempt of that credit.
func runDelayedCredit(t *testing.T, delayed *WriteRequest, wallTimeShift time.Duration) {
	t.Helper()
	f, model := newModelPaymentFixture(t)
	mustWrite(t, f.otherNode, makeDatedCredit(time.Now()))
	model.AdvanceStoreTime(token.MaxLifetime)
	model.ShiftWallTime(wallTimeShift)
	f.clearExpiredTokens(t)
	_, err := f.service.Write(t.Context(), delayed)
	balance, _ := mustGetItem(t, f.service, "accounts", makeItem("account_id", "payer")).Get("balance")
	laminatest.LogExpectedFailure(t, balance == toValue(102),
		fmt.Sprintf("the delayed attempt returned error %v and the balance is %s, expected 101", err, balance.Text()))
}

func TestAttemptDelayedAcrossABackwardClockStepAppliesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runDelayedCredit(t, makeDatedCredit(time.Now()), -token.MaxLifetime)
	})
}

func TestAttemptDelayedUntilItsFutureDateAppliesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runDelayedCredit(t, makeDatedCredit(time.Now().Add(token.MaxLifetime)), 0)
	})
}

func TestConditionChecksInOneGroupReadNoChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		node := newOrdersNode(t, Config{Store: model})
		node.createTable(bothImagesMember)
		first, _ := storeFragmentedOrders(node, 500)
		for i, action := range first.Actions {
			first.Actions[i] = Action{Kind: ActionConditionCheck, TableName: "orders", Item: action.Item, Condition: compileCondition("attribute_exists(id)")}
		}
		first.Actions = append(first.Actions, Action{TableName: "orders", Item: makeItem("id", "hot")})
		second := &WriteRequest{Operation: TransactWriteItems, Actions: slices.Clone(first.Actions)}
		blocker := Action{Kind: ActionDelete, TableName: "orders", Item: makeItem("id", "absent")}
		outcomes := writeAsGroup(t, Config{Store: keyLimitedStore{model, 4 * len(first.Actions)}}, blocker, []*WriteRequest{first, second})
		laminatest.LogExpectedFailure(t, outcomes[0].err != nil, fmt.Sprintf("the group read the chunks, and its first call returned %v", outcomes[0].err))
	})
}
