package table

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/token"
)

// DynamoDB takes such a call for a new write. Here it may be a delayed retry, which must not charge again.
func TestReusedTokenReplaysUntilItsRecordExpires(t *testing.T) {
	for delay, expectedBalance := range map[time.Duration]int{11 * time.Minute: 70, 43 * time.Minute: 70, token.MaxLifetime + time.Second: 40} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := newModelPaymentFixture(t)
			mustWrite(t, f.service, makePayment("p", "payer", "shop", 30))
			time.Sleep(delay)
			f.clearExpiredTokens(t)
			mustWrite(t, f.service, makePayment("p", "payer", "shop", 30))
			checkBalance(t, f.service, "payer", expectedBalance)
		})
	}
}
