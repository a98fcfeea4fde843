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
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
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

func TestForcedRecoveryWithMaxDowntimeKeepsTokens(t *testing.T) {
	for offset, maxDowntime := range map[time.Duration]time.Duration{24 * time.Hour: 2 * time.Hour, 2 * time.Hour: 24 * time.Hour} {
		t.Run(fmt.Sprint(offset, maxDowntime), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startLedger(t)
				s.call("TransactWriteItems", ledgerPayment, "first")
				s.setClockOffset(offset)
				time.Sleep(token.RetentionUpdateInterval + 5*time.Second)
				s.killAPINode()
				s.Machines[0].Shutdown()
				s.Machines[0].SetClockOffset(0)
				s.recoverStoreWithOptions(sequencer.RecoveryOptions{MaxDowntime: maxDowntime})
				time.Sleep(5 * time.Second) // The periodic tasks run before the reset too.
				s.resetClock()
				for _, delay := range []time.Duration{time.Second, 2 * time.Minute} {
					time.Sleep(delay)
					s.call("TransactWriteItems", ledgerPayment, "first")
					s.requireBalance(99)
				}
			})
		})
	}
}

// The clocks are ahead for longer than their offset.
func TestRestoreToASecondOfALongJumpOfTheClocksIsRefused(t *testing.T) {
	for _, isCorrectionSaved := range []bool{true, false} {
		t.Run(fmt.Sprint(isCorrectionSaved), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				earlierSecond, earlierItems := s.saveItems(2, "a")
				s.setClockOffset(10 * time.Second)
				time.Sleep(12 * time.Second)
				second, _ := s.saveItems(3, "b")
				time.Sleep(15 * time.Second)
				s.location.isDown.Store(!isCorrectionSaved)
				s.setClockOffset(0)
				time.Sleep(5 * time.Second)
				s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
				s.location.isDown.Store(false)
				time.Sleep(15 * time.Second)
				s.requireRestorableTimes(map[archive.Second]bool{earlierSecond: true, second: false})
				s.requireItemCounts(map[archive.Second]int{earlierSecond: len(earlierItems)})
			})
		})
	}
}

func TestBackwardStepByTheLengthOfAnOutageKeepsTheSecondsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.restartStore(10 * time.Second)
		second, items := s.saveItems(3, "a")
		time.Sleep(30 * time.Second)
		skips := s.getStatus().Chain.Skips
		if len(skips) != 1 {
			t.Fatalf("the skips are %v, expected that of the outage", skips)
		}
		s.setClockOffset(-time.Duration(skips[0].LatestTime-skips[0].EarliestTime+1) * time.Second)
		time.Sleep(5 * time.Second)
		s.requireRestorableTimes(map[archive.Second]bool{second: true})
		s.requireItemCounts(map[archive.Second]int{second: len(items)})
	})
}
