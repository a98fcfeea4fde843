package backup

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// setClockOffset returns once the store has sampled its node's clock with offset.
func (s *system) setClockOffset(offset time.Duration) {
	s.Machines[0].SetClockOffset(offset)
	time.Sleep(1100 * time.Millisecond)
}

// resetClock does what `lamina clock reset` does.
func (s *system) resetClock() {
	s.t.Helper()
	status, err := locator.CallLeader(s.t.Context(), s.Admin.Locator, wire.ResetClock, struct{}{})
	if err != nil || status.IsAhead() {
		s.t.Fatalf("ResetClock returned %+v and the error %v", status, err)
	}
	time.Sleep(100 * time.Millisecond) // The API node reuses a read version for 50 ms.
}

// stepClockBack sets the node's clock back, and the cluster time with it.
func (s *system) stepClockBack(step time.Duration) {
	s.setClockOffset(-step)
	s.resetClock()
}

func (s *system) waitForSecondChain() {
	s.waitUntil("a second chain has a snapshot", func() bool { return len(s.getStatus().Chains) == 2 })
}

// requireRestorableTimes checks the windows of the cluster and of the location.
func (s *system) requireRestorableTimes(expected map[archive.Second]bool) {
	s.t.Helper()
	for _, windows := range [][]archive.Window{s.getStatus().ListWindows(), s.listWindows()} {
		for second, isExpected := range expected {
			if actual := hasTime(windows, second); actual != isExpected {
				s.t.Errorf("the windows %v include %v: %t, expected %t", windows, second, actual, isExpected)
			}
		}
	}
}

func (s *system) countPlannedItems(plan *restore.Plan) (itemCount int) {
	view, err := archive.OpenView(s.t.Context(), s.location, plan.Point)
	requireNoError(s.t, err)
	requireNoError(s.t, view.Scan(s.t.Context(), kv.Range{End: kv.MaxKey}, func(key, _ []byte) error {
		if keys.GetItemTableID(key) != 0 {
			itemCount++
		}
		return nil
	}))
	return itemCount
}

// restartStore returns the seconds that the store's clock has passed while its only node was down, if that clock is right.
func (s *system) restartStore(downtime time.Duration) archive.Interval {
	s.Machines[0].Shutdown()
	startTime := archive.GetSecond(time.Now())
	time.Sleep(downtime)
	s.Machines[0].Start()
	return archive.Interval{EarliestTime: startTime + 1, LatestTime: archive.GetSecond(time.Now())}
}

// The undone payment's token has a time before the restored second.
func TestRetryAfterTheClockSteppedBackIsNoSuccess(t *testing.T) {
	for _, testCase := range []struct {
		step, delay time.Duration
		usesBackup  bool
	}{
		{30 * time.Second, 0, true},
		{10 * time.Minute, 90 * time.Second, false}, {30 * time.Second, 90 * time.Second, true},
		{2 * time.Minute, 3 * time.Minute, true},
	} {
		t.Run(fmt.Sprint(testCase.step, testCase.delay, testCase.usesBackup), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startLedger(t)
				arn := s.createBackup()
				s.waitForBackup(arn)
				second := sleepToNextSecond()
				time.Sleep(500 * time.Millisecond)
				if testCase.usesBackup {
					s.stepClockBack(testCase.step)
				} else {
					s.setClockOffset(-testCase.step) // A reset would exclude second, and so would a clock that reached it again.
				}
				s.putItems("entries", 1, "a") // The API node gets a later read version.
				s.call("TransactWriteItems", ledgerPayment, "undone")
				time.Sleep(testCase.delay)
				s.call("DeleteTable", `{"TableName":"accounts"}`)
				if testCase.usesBackup {
					s.call("RestoreTableFromBackup", restoreBackup, arn, "accounts")
				} else {
					s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "accounts", second)
				}
				expected := "has since been deleted and restored" // OutcomeUnknown precedes the end of the restore's first job.
				if testCase.usesBackup {
					expected = "TableReplacedException"
				}
				s.requireRefusal(expected, "TransactWriteItems", ledgerPayment, "undone")
				s.waitUntilActive("accounts")
				s.requireBalance(100)
				s.requireRefusal("TableReplacedException", "TransactWriteItems", ledgerPayment, "undone")
			})
		})
	}
}

func TestBackupsHaveTheWritesAfterTheClockSteppedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		time.Sleep(40 * time.Second)
		s.setClockOffset(-20 * time.Second)
		for _, name := range ledgerTables {
			s.putItems(name, 3, "b")
		}
		accounts, entries := s.scanItems("accounts", ""), s.scanItems("entries", "")
		s.call("DeleteTable", `{"TableName":"entries"}`)
		arn := s.createBackup()
		time.Sleep(time.Minute)
		s.call("RestoreTableFromBackup", restoreBackup, arn, "copy")
		s.call("RestoreTableToPointInTime", restoreToLatest, "entries", "entries")
		s.requireItems("entries", entries)
		s.requireItems("copy", accounts)
	})
}

func TestRetryIsNoSuccessIfTheClockSteppedBackBetweenTwoRestores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		s.waitUntilActive("copy")
		s.setRecovery("copy", true)
		s.stepClockBack(30 * time.Second)
		s.putItems("entries", 1, "a") // The API node gets a later read version.
		s.call("TransactWriteItems", ledgerPayment, "undone")
		time.Sleep(90 * time.Second)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.call("RestoreTableToPointInTime", restoreToLatest, "copy", "accounts")
		s.waitUntilActive("accounts")
		s.requireRefusal("TableReplacedException", "TransactWriteItems", ledgerPayment, "undone")
	})
}

// CreateBackup starts leadTime before the second that it saves. Payments run across that second.
func TestRetryOfAPaymentThatRacedCreateBackupSucceedsOnlyIfItWasKept(t *testing.T) {
	type testCase struct{ leadTime, clockStep time.Duration }
	testCases := []testCase{{20 * time.Millisecond, 90 * time.Millisecond}, {30 * time.Millisecond, 90 * time.Millisecond}}
	for leadTime := time.Millisecond; leadTime <= 8*time.Millisecond; leadTime += time.Millisecond {
		testCases = append(testCases, testCase{leadTime, 0})
	}
	for _, testCase := range testCases {
		t.Run(fmt.Sprint(testCase.leadTime, testCase.clockStep), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, arns := startLedger(t), make(chan document, 1)
				second := sleepToNextSecond() + 2
				delay := time.Until(second.Time()) - testCase.leadTime
				time.AfterFunc(delay, func() { arns <- s.createBackup() })
				time.AfterFunc(delay+10*time.Millisecond, func() { s.Machines[0].SetClockOffset(-testCase.clockStep) })
				time.Sleep(time.Until(second.Time()) - 100*time.Millisecond)
				var tokens []string
				for time.Since(second.Time()) < 100*time.Millisecond {
					tokens = append(tokens, fmt.Sprint("payment-", len(tokens)))
					s.call("TransactWriteItems", ledgerPayment, tokens[len(tokens)-1])
				}
				arn := <-arns
				s.waitForBackup(arn)
				s.call("DeleteTable", `{"TableName":"accounts"}`)
				s.call("RestoreTableFromBackup", restoreBackup, arn, "accounts")
				s.waitUntilActive("accounts")

				keptCount := 100 - s.readBalance()
				s.call("TransactWriteItems", ledgerPayment, tokens[0])
				for _, token := range tokens[keptCount:] {
					response, _ := s.send("TransactWriteItems", ledgerPayment, token)
					if response.Status == http.StatusOK || !strings.Contains(string(response.Body), "TableReplacedException") {
						t.Errorf("the retry of %s returned %s, but the restore has kept only %d payments", token, response.Body, keptCount)
					}
				}
			})
		})
	}
}

func TestWrongClockLeavesTheEarlierTimesRestorable(t *testing.T) {
	for _, offset := range []time.Duration{40 * 24 * time.Hour, -24 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startLedger(t)
				s.putItems("entries", 2, "a")
				entries := s.scanItems("entries", "")
				s.call("DeleteTable", `{"TableName":"entries"}`)
				second, items := s.saveItems(3, "a")
				s.saveItems(5, "b")
				s.Machines[0].SetClockOffset(offset)
				time.Sleep(10 * time.Second)
				skippedSecond := sleepToNextSecond()
				s.Machines[0].SetClockOffset(0)
				time.Sleep(2 * time.Second)
				s.resetClock()
				time.Sleep(15 * time.Second)

				if offset > 0 {
					s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "skipped", skippedSecond-1)
				}
				s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
				s.call("RestoreTableToPointInTime", restoreToLatest, "entries", "entries")
				s.requireItems("copy", items)
				s.requireItems("entries", entries)
				s.requireItemCounts(map[archive.Second]int{second: len(items)})
			})
		})
	}
}
