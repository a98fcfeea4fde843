package backup

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestSlowChainOfAnEarlierReleaseTakesNoSecondFromOneWithADowntime(t *testing.T) {
	// The versions of the first chain account for 1,000 of its 5,000 seconds. The second one began 1,000 s behind.
	first := archive.Chain{ID: "0000000000000000-00000000", FirstTime: 1000, LatestTime: 6000, Version: wire.VersionsIn(1000 * time.Second)}
	second := archive.Chain{ID: "00000000ffffffff-00000000", FirstTime: 5000, LatestTime: 7000}
	windows := archive.ExcludeAmbiguousTimes([]archive.Window{{Chain: second, EarliestTime: 5000, LatestTime: 7000}}, []archive.Chain{first, second})
	laminatest.LogExpectedFailure(t, hasTime(windows, 5500), fmt.Sprintf("the windows %v of the second chain include a second of the first", windows))
}

// jumpingStore commits a payment after jump has run, as the store of release 0.3.0 did.
type jumpingStore struct {
	kv.Store
	jump func()
}

func (s jumpingStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	if !slices.ContainsFunc(request.Mutations, isPayment) {
		return s.Store.Commit(ctx, request)
	}
	s.jump()
	at, err := s.GetReadVersion(ctx)
	if err != nil {
		return kv.Versionstamp{}, err
	}
	renewed := *request
	renewed.ReadVersion = at.Version
	return s.Store.Commit(ctx, &renewed)
}

func TestIteratorMissesNoWriteThatAnEarlierReleaseCommittedAcrossAJump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		jump := func() { s.setClockOffset(time.Minute) }
		s.wrapStore = func(store kv.Store) kv.Store { return jumpingStore{store, jump} }
		s.startAPINode()
		s.createTable("payments")
		s.setRecovery("payments", true)
		streamARN := s.call("DescribeTable", `{"TableName":"payments"}`).get("Table.LatestStreamArn")
		timestamp := fmt.Sprint(time.Now().Add(30 * time.Second).Unix())
		s.call("PutItem", putPayment, "a", 0)
		exportedIDs, _ := s.exportIDs("payments", timestamp)
		clearBoundaries := func(transaction *kv.Transaction) error { // Release 0.3.0 stored none.
			transaction.Write(kv.ClearRange(kv.PrefixRange(keys.BackupBoundaryPrefix())))
			return nil
		}
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, clearBoundaries))
		ids := append(s.listStreamedIDs(streamARN, selectStartAt(timestamp)), exportedIDs...)
		laminatest.LogExpectedFailure(t, len(ids) == 0, "neither the export nor the stream has the write")
	})
}

func TestLocationRefusesASecondAfterAResetThatItHasNotReceived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.setClockOffset(time.Minute)
		s.putItems("accounts", 3, "a")
		time.Sleep(3 * time.Second)
		s.location.isDown.Store(true)
		s.setClockOffset(0)
		s.resetClock()
		second := sleepToNextSecond()
		s.killAPINode()
		s.location.isDown.Store(false)
		plan, err := s.tryPlan(restore.Selection{Time: second})
		laminatest.LogExpectedFailure(t, err == nil && s.countPlannedItems(plan) < 3,
			fmt.Sprintf("%v restores the state from before the jump, expected a refusal", second))
	})
}

func TestRestoreToASecondOfALongJumpAcrossARestartLacksNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.Machines[0].Shutdown()
		s.Machines[0].SetClockOffset(10 * time.Second)
		s.Machines[0].Start()
		time.Sleep(12 * time.Second)
		second, items := s.saveItems(3, "a")
		time.Sleep(15 * time.Second)
		s.setClockOffset(0)
		time.Sleep(5 * time.Second)
		plan, err := s.tryPlan(restore.Selection{Time: second})
		laminatest.LogExpectedFailure(t, err == nil && s.countPlannedItems(plan) < len(items),
			fmt.Sprintf("%v restores an earlier state, expected %d items or a refusal", second, len(items)))
	})
}

func TestShortBackwardStepOfTheClocksLeavesEarlierSecondsRestorable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		second, _ := s.saveItems(3, "a")
		time.Sleep(10 * time.Second)
		s.requireRestorableTimes(map[archive.Second]bool{second: true})
		s.setClockOffset(-20 * time.Second)
		time.Sleep(3 * time.Second)
		s.setClockOffset(0)
		time.Sleep(12 * time.Second)
		_, err := s.tryPlan(restore.Selection{Time: second})
		laminatest.LogExpectedFailure(t, err != nil, fmt.Sprintf("the plan for %v, before the step, has the error %v", second, err))
	})
}

func TestTimeToLiveIgnoresALongJumpOfTheClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("holds")
		s.call("UpdateTimeToLive", `{"TableName":"holds","TimeToLiveSpecification":{"Enabled":true,"AttributeName":"expires"}}`)
		s.call("PutItem", `{"TableName":"holds","Item":{"id":{"S":"live"},"expires":{"N":"%d"}}}`, time.Now().Add(8*time.Minute).Unix())
		s.setClockOffset(10 * time.Minute)
		time.Sleep(2*kv.ClockConfirmationDelay + 15*time.Second)
		s.setClockOffset(0)
		laminatest.LogExpectedFailure(t, len(s.scanItems("holds", "")) == 0, "Time to Live deleted an item over 5 minutes before its expiry")
	})
}
