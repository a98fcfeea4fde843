package table

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// runDelayedCredit commits a credit, lets its token record expire, calls changeClock, and then
// delivers delayed, which is another attempt of that credit. It describes a second application, or returns "".
func runDelayedCredit(t *testing.T, delayed *WriteRequest, changeClock func(*kvtest.Model)) string {
	t.Helper()
	f, model := newModelPaymentFixture(t)
	mustWrite(t, f.otherNode, makeDatedCredit(time.Now()))
	model.AdvanceStoreTime(token.MaxLifetime)
	changeClock(model)
	f.clearExpiredTokens(t)
	_, err := f.service.Write(t.Context(), delayed)
	balance, _ := mustGetItem(t, f.service, "accounts", makeItem("account_id", "payer")).Get("balance")
	if balance == toValue(101) {
		return ""
	}
	return fmt.Sprintf("the delayed attempt returned error %v and the balance is %s, expected 101", err, balance.Text())
}

func TestAttemptDelayedAcrossAClockResetAppliesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failure := runDelayedCredit(t, makeDatedCredit(time.Now()), func(model *kvtest.Model) {
			model.ShiftClock(-token.MaxLifetime)
			model.ResetWallTime()
		})
		laminatest.LogExpectedFailure(t, failure != "", failure)
	})
}

func TestAttemptDelayedUntilItsFutureDateAppliesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failure := runDelayedCredit(t, makeDatedCredit(time.Now().Add(token.MaxLifetime)), func(*kvtest.Model) {})
		laminatest.LogExpectedFailure(t, failure != "", failure)
	})
}

// The later table is created before the command has called catalog.SkipLostIDs.
func TestTokenOfALostTableNamesNoLaterTable(t *testing.T) {
	store := kvtest.NewModel()
	storeDescriptor(t, store, "earlier", makeKeySchema(1, "id:S"))
	lost := storeDescriptor(t, store, "lost", makeKeySchema(1, "id:S"))
	put := makeSingleWrite(Action{TableName: "lost", Item: makeItem("id", "a")})
	put.Identity.ClientToken = "put"
	mustWrite(t, NewService(Config{Store: store}), put)

	// `lamina accept-outdated` sets every range back, except that of the token.
	requireEqual(t, "error", kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		catalog.Delete(transaction, lost)
		for _, prefix := range slices.Concat(keys.ListOwnedPrefixes(lost.ID), keys.ListOwnedPrefixes(lost.Stream.ID)) {
			transaction.Write(kv.ClearRange(kv.PrefixRange(prefix)))
		}
		return catalog.WriteValue(transaction, keys.LastID(), lost.ID-1)
	}), nil)
	storeDescriptor(t, store, "later", makeKeySchema(1, "id:S"))
	result := must(NewService(Config{Store: store}).LookupToken(t.Context(), "put"))
	laminatest.LogExpectedFailure(t, slices.Contains(result.TableNames, "later"), fmt.Sprintf("the token has status %s and tables %v, expected no table", result.Status, result.TableNames))
}
