package backup

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

func TestTimeToLiveIgnoresAShortJumpOfTheClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("holds")
		s.call("UpdateTimeToLive", `{"TableName":"holds","TimeToLiveSpecification":{"Enabled":true,"AttributeName":"expires"}}`)
		putHold := func(id string, lifetime time.Duration) {
			s.call("PutItem", `{"TableName":"holds","Item":{"id":{"S":%q},"expires":{"N":"%d"}}}`, id, time.Now().Add(lifetime).Unix())
		}
		putHold("before", time.Minute)
		s.runFastClock(10 * time.Minute)
		putHold("after", time.Minute)
		liveItems := s.scanItems("holds", "")
		putHold("expired", -time.Second)
		time.Sleep(15 * time.Second)
		if actual := s.scanItems("holds", ""); len(actual) != 2 || !slices.Equal(actual, liveItems) {
			t.Errorf("the items are %v, expected the 2 that have not expired", actual)
		}
		time.Sleep(time.Minute)
		if actual := s.scanItems("holds", ""); len(actual) != 0 {
			t.Errorf("the items %v remain after their expiry", actual)
		}
	})
}

// The clocks jump, or have always been ahead. Either way the cluster time stays ahead after their correction.
func TestRestoreToARealSecondIsRefusedAfterAClockCorrection(t *testing.T) {
	for _, offset := range []time.Duration{3 * time.Second, 30 * time.Second} {
		for _, hasJumped := range []bool{true, false} {
			t.Run(fmt.Sprint(offset, hasJumped), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := startStore(t, 1, 0, backup.Options{})
					if !hasJumped {
						s.setClockOffset(offset)
					}
					s.startAPINode()
					s.createTable("accounts")
					s.setRecovery("accounts", true)
					time.Sleep(offset + 5*time.Second)
					earlierSecond, earlierItems := s.saveItems(3, "a")
					time.Sleep(2 * time.Second)
					s.runFastClock(offset)
					s.putItems("accounts", 5, "b")
					items, second := s.scanItems("accounts", ""), sleepToNextSecond()
					time.Sleep(5 * time.Second)

					if response, _ := s.send("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second); response.ErrorCode == "" {
						t.Errorf("the restore to %v succeeded, expected a refusal", second)
					}
					if _, err := s.tryPlan(restore.Selection{Time: second}); err == nil {
						t.Errorf("the location restores %v, expected a refusal", second)
					}
					s.waitForHealth("lamina clock reset")
					s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "latest")
					s.requireItems("latest", items)
					if hasJumped {
						s.requireItemCounts(map[archive.Second]int{earlierSecond: len(earlierItems)})
					}
				})
			})
		}
	}
}

func TestUnsavedClockCorrectionRefusesARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.setClockOffset(10 * time.Minute)
		time.Sleep(5 * time.Second)
		s.location.isDown.Store(true)
		s.setClockOffset(0)
		s.putItems("accounts", 5, "b")
		second := sleepToNextSecond()
		time.Sleep(3 * time.Second)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
	})
}

func TestShortJumpOfTheClocksExpiresNoRestorableTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		second, _ := s.saveItems(3, "a")
		time.Sleep(2 * time.Second)
		s.runFastClock(40 * 24 * time.Hour)
		time.Sleep(5 * time.Second)
		s.requireRestorableTimes(map[archive.Second]bool{second: true})
	})
}

func TestRestoreKeepsTheTokensThatAForcedRecoveryRetained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		s.recoverFromSlowClock(func() { s.call("TransactWriteItems", ledgerPayment, "first") })
		s.waitForSecondChain()
		time.Sleep(kv.TransactionLifetime)
		target := s.startRestoredSystem(restore.Selection{})
		target.call("TransactWriteItems", ledgerPayment, "first")
		target.requireBalance(99)
	})
}

func TestLocationRefusesTheSecondsAfterASavedClockCorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.runFastClock(time.Minute)
		s.putItems("accounts", 3, "a")
		time.Sleep(3 * time.Second)
		s.location.isDown.Store(true)
		s.resetClock()
		second := sleepToNextSecond()
		s.killAPINode()
		s.location.isDown.Store(false)
		for _, state := range []string{"with", "without"} {
			if _, err := s.tryPlan(restore.Selection{Time: second}); err == nil {
				t.Errorf("%s checkpoints, %v is restorable, expected a refusal", state, second)
			}
			s.removeFiles("checkpoints/")
		}
	})
}

func TestShortJumpOfTheClocksExpiresNoRetainedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		s.recoverFromSlowClock(func() { s.call("TransactWriteItems", ledgerPayment, "first") })
		time.Sleep(5 * time.Second)
		s.setClockOffset(3 * time.Hour)
		time.Sleep(token.RetentionUpdateInterval + 5*time.Second)
		s.setClockOffset(0)
		s.resetClock()
		s.call("TransactWriteItems", ledgerPayment, "first")
		s.requireBalance(99)
	})
}
