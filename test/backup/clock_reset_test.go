package backup

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/control"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// runFastClock runs the store's clock ahead by offset for 5 s, and corrects it. The cluster time stays ahead.
func (s *system) runFastClock(offset time.Duration) {
	s.setClockOffset(offset)
	time.Sleep(5 * time.Second)
	s.setClockOffset(0)
}

func TestResetEndsTheRefusalOfWritesAndKeepsTheirTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		s.call("TransactWriteItems", ledgerPayment, "first")
		balance := s.readBalance()
		s.runFastClock(365 * 24 * time.Hour)
		time.Sleep(time.Minute) // The periodic tasks run.
		s.requireRefusal("lamina clock reset", "TransactWriteItems", ledgerPayment, "second")
		s.resetClock()
		s.call("TransactWriteItems", ledgerPayment, "first")
		s.requireBalance(balance)
		s.call("TransactWriteItems", ledgerPayment, "second")
		s.requireBalance(balance - 1)
	})
}

func TestEarlierChainsRestoreNoSecondAfterAReset(t *testing.T) {
	for name, interruptBackup := range map[string]func(*system, func()){
		"the backup runs": func(_ *system, reset func()) { reset() },
		"the location is down": func(s *system, reset func()) {
			s.location.isDown.Store(true)
			reset()
			s.location.isDown.Store(false)
		},
		"the log is trimmed": func(s *system, reset func()) {
			s.killAPINode()
			reset()
			s.stopAPINodeBeyondHold()
			s.startAPINode()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				earlierSecond, earlierItems := s.saveItems(3, "a")
				firstSource, skippedSecond := s.getStatus().Source, archive.GetSecond(time.Now())+4
				s.runFastClock(2 * time.Minute)
				var resetSecond archive.Second
				interruptBackup(s, func() {
					s.resetClock()
					resetSecond = archive.GetSecond(time.Now())
					time.Sleep(3 * time.Second)
					for _, window := range s.getStatus().ListWindows() {
						if window.Chain.Source == firstSource && window.LatestTime >= skippedSecond {
							t.Errorf("the first source has the window %v, expected none from %v on", window, skippedSecond)
						}
					}
				})
				s.waitForSecondChain()
				laterSecond, laterItems := s.saveItems(5, "b")
				s.waitForHealth(noProblems)
				time.Sleep(3 * time.Second)

				if source := s.getStatus().Source; source == firstSource {
					t.Errorf("the source is still %s", source)
				}
				s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "earlier", earlierSecond)
				s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "later", laterSecond)
				itemCounts := map[archive.Second]int{earlierSecond: len(earlierItems), laterSecond: len(laterItems)}
				s.requireItemCounts(itemCounts)
				s.requireRestorableTimes(map[archive.Second]bool{skippedSecond: false, resetSecond: false, laterSecond + 60: false})
				s.requireItems("earlier", earlierItems)
				s.requireItems("later", laterItems)

				s.killAPINode()
				s.removeFiles("checkpoints/")
				if _, err := s.tryPlan(restore.Selection{Time: skippedSecond}); err == nil {
					t.Errorf("without checkpoints, %v is restorable", skippedSecond)
				}
			})
		})
	}
}

func TestLowestOfSeveralUnsavedResetsApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		s.killAPINode()
		lastSecond := archive.GetSecond(time.Now())
		s.stepClockBack(40 * time.Second)
		s.runFastClock(time.Hour)
		s.resetClock()
		s.startAPINode()
		s.waitForSecondChain()
		s.requireRestorableTimes(map[archive.Second]bool{lastSecond - 45: true, lastSecond - 30: false})
	})
}

func TestOperatorRestoreRefusesTheLatestTimeInAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		second, items := s.saveItems(3, "a")
		s.runFastClock(time.Minute)
		s.location.isDown.Store(true)
		s.putItems("accounts", 5, "b")
		s.resetClock()
		request := control.OperatorRestore{Store: s.Admin, Location: s.location.Location, SourceName: "accounts", TargetName: "copy"}
		if _, err := request.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "the backup lacks the latest writes") {
			t.Fatalf("the restore without a time returned the error %v, expected a refusal", err)
		}
		s.waitForHealth("the backup has failed for")
		request.Time = second
		_, err := request.Start(t.Context())
		requireNoError(t, err)
		s.location.isDown.Store(false)
		s.requireItems("copy", items)
	})
}

func TestChainWithFutureTimesExpiresAfterAReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{Retention: time.Minute})
		s.waitForHealth(noProblems)
		firstChainID := s.getStatus().Chain.ID
		s.runFastClock(365 * 24 * time.Hour)
		s.resetClock()
		s.waitUntil("the first chain is deleted", func() bool { return !strings.Contains(fmt.Sprint(s.listFiles("")), firstChainID) })
	})
}

// After a step back of up to a minute, release 0.3.0 saved its log ahead of the store's time.
func TestUpgradeContinuesAChainUnlessItsTimeIsAhead(t *testing.T) {
	for lead, expectedChainCount := range map[time.Duration]int{50 * time.Millisecond: 1, 30 * time.Second: 2} {
		synctest.Test(t, func(t *testing.T) {
			s := startRecoverableSystem(t)
			earlierSecond, earlierItems := s.saveItems(3, "a")
			time.Sleep(3 * time.Second)
			s.killAPINode()
			requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				state, _, err := jobs.Read[capture.State](t.Context(), transaction, keys.BackupCoordinator())
				if err != nil {
					return err
				}
				state.CursorTime = state.CursorTime.Add(lead)
				state.Chain.LatestTime += archive.Second(lead / time.Second)
				return jobs.Add(transaction, keys.BackupCoordinator(), *state)
			}))
			s.startAPINode()
			time.Sleep(15 * time.Second)
			laterSecond, laterItems := s.saveItems(5, "b")
			time.Sleep(3 * time.Second)
			s.requireItemCounts(map[archive.Second]int{earlierSecond: len(earlierItems), laterSecond: len(laterItems)})
			if chains := s.getStatus().Chains; len(chains) != expectedChainCount {
				t.Errorf("with a lead of %v the chains are %+v, expected %d", lead, chains, expectedChainCount)
			}
		})
	}
}

// A consumer that resumes at the time of a record gets every later record.
func TestAtTimestampSkipsNoRecordAfterABackwardClockStep(t *testing.T) {
	const earlierCount, laterCount, checkpointIndex = 20, 25, 10
	for _, testCase := range []struct {
		clockError time.Duration
		isReset    bool
	}{{30 * time.Second, false}, {5 * time.Minute, false}, {5 * time.Minute, true}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startSystem(t, backup.Options{})
				s.createTable("accounts")
				s.setClockOffset(testCase.clockError)
				var checkpointTime time.Time
				for i := range earlierCount + laterCount {
					if i == checkpointIndex {
						checkpointTime = time.Now().Add(testCase.clockError)
					}
					time.Sleep(time.Second)
					if i == earlierCount {
						s.setClockOffset(0)
					}
					if i == earlierCount && testCase.isReset {
						s.resetClock()
					}
					s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"item"},"index":{"N":"%d"}}}`, i)
				}
				if testCase.isReset {
					time.Sleep(testCase.clockError) // A timestamp in the future is refused.
				}
				arn, recordCount := s.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn"), 0
				shards := s.call("DescribeStream", `{"StreamArn":%q}`, arn).get("StreamDescription.Shards")
				for i := range shards.listElements() {
					iterator := s.call("GetShardIterator", `{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"AT_TIMESTAMP","Timestamp":%.3f}`,
						arn, shards.get(fmt.Sprint(i, ".ShardId")), float64(checkpointTime.UnixMilli())/1000).get("ShardIterator")
					recordCount += len(s.call("GetRecords", `{"ShardIterator":%q}`, iterator).get("Records").listElements())
				}
				if expected := earlierCount + laterCount - checkpointIndex; recordCount != expected {
					t.Errorf("the iterators returned %d records, expected %d", recordCount, expected)
				}
			})
		})
	}
}

// The recovery skips 3 hours of store time, which exceeds a token's lifetime.
func TestTokenOutlastsAForcedRecoveryAfterASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &clockRun{system: startLedger(t)}
		r.setClockOffset(-3 * time.Hour)
		time.Sleep(token.RetentionUpdateInterval)
		r.call("TransactWriteItems", ledgerPayment, "first")
		balance := r.readBalance()
		r.forceRecovery(5 * time.Second)
		time.Sleep(2 * time.Minute) // The periodic tasks run.
		r.call("TransactWriteItems", ledgerPayment, "first")
		r.requireBalance(balance)
	})
}

// An interrupted restore continues with the chain and the second that it had chosen.
func TestRestoreResumesAtASecondThatAResetHasExcluded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.runFastClock(time.Minute)
		_, items := s.saveItems(3, "a")
		time.Sleep(3 * time.Second)
		point := s.planRestore(restore.Selection{}).Point
		s.resetClock()
		s.waitForSecondChain()
		if _, err := s.tryPlan(restore.Selection{Time: point.Time, Source: point.Chain.Source}); err == nil {
			t.Fatalf("%v can be named, expected an excluded second", point.Time)
		}
		resumed := s.planRestore(restore.Selection{Time: point.Time, ChainID: point.Chain.ID})
		if itemCount := s.countPlannedItems(resumed); resumed.Point.Chain.ID != point.Chain.ID || itemCount != len(items) {
			t.Errorf("the plan has %d items of the chain %s, expected %d of %s",
				itemCount, resumed.Point.Chain.ID, len(items), point.Chain.ID)
		}
	})
}
