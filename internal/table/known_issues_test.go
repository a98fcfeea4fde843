package table

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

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
