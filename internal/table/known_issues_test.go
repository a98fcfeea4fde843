package table

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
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
