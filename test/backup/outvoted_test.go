package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// restartWithoutItems removes the items from the files of machine, without a commit and with valid checksums.
func (s *system) restartWithoutItems(machine *storetest.Machine) {
	machine.Shutdown()
	database, err := engine.Open(s.t.Context(), engine.Config{FS: machine.Disk, Directory: "/data/storage", Sizes: engine.NewSizes(1<<20, 0)})
	requireNoError(s.t, err)
	state, err := database.ReadState()
	var buffer engine.Buffer
	buffer.AddMutations([]kv.Mutation{kv.ClearRange(kv.PrefixRange(keys.ItemPrefix(0)[:1]))})
	requireNoError(s.t, errors.Join(err, database.Flush(buffer.NewLayer(0, nil), state), database.Close()))
	machine.Start()
}

// startWithWrongReplica returns a system with 4 items and no API node. The next one reads from a replica that lacks them.
func startWithWrongReplica(t *testing.T) *system {
	s := startStore(t, 3, 0, backup.Options{})
	s.startAPINode()
	s.createTable("accounts")
	s.putItems("accounts", 4, "a")
	time.Sleep(35 * time.Second) // The replicas flush.
	s.CompareReplicas()
	s.killAPINode()
	machine := s.Machines[2]
	s.restartWithoutItems(machine)
	time.Sleep(5 * time.Second)
	s.zone = machine.Zone
	return s
}

func (s *system) waitForOutvote() {
	s.waitUntil("the replica is outvoted", func() bool {
		return slices.ContainsFunc(s.GetStatus().Nodes, func(node wire.NodeStatus) bool { return node.OutvotedSpanCount > 0 })
	})
}

// unconfirmedFeed accepts every page, as release 0.2.0 did.
type unconfirmedFeed struct{ kv.ChangeFeed }

func (unconfirmedFeed) ConfirmRows(context.Context, kv.Version, kv.Range, []kv.Row) error { return nil }

// startWithOutvotedReplica returns a system with 4 items, after the repair of a replica that lacked them.
// second is a restorable time whose latest snapshot was read from that replica, without a confirmation.
func startWithOutvotedReplica(t *testing.T) (s *system, second archive.Second) {
	s = startWithWrongReplica(t)
	s.wrapFeed = func(feed kv.ChangeFeed) kv.ChangeFeed { return unconfirmedFeed{feed} }
	s.startAPINode()
	s.requestSnapshot()
	s.waitUntil("the backup lacks the items", func() bool { return s.countPlannedItems(s.planRestore(restore.Selection{})) == 0 })
	second = s.planRestore(restore.Selection{}).Point.Time
	s.waitForOutvote()
	time.Sleep(20 * time.Second)
	return s, second
}

func TestSnapshotIsTakenAgainAfterAReplicaIsOutvoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := startWithOutvotedReplica(t)
		if reports := s.verifyBackup(restore.Selection{}); reports[0].ItemCount != 4 {
			t.Errorf("the backup has %+v, expected 4 items", reports)
		}
		snapshotTime := s.getStatus().SnapshotTime
		time.Sleep(20 * time.Second)
		if actual := s.getStatus().SnapshotTime; actual != snapshotTime {
			t.Errorf("the snapshot of %v was followed by one of %v, expected none", snapshotTime, actual)
		}
	})
}

// startWrongReader starts an API node that reads from the wrong replica, and returns the second before its first snapshot.
func (s *system) startWrongReader() archive.Second {
	s.startAPINode()
	if items := s.scanItems("accounts", ""); len(items) != 0 {
		s.t.Fatalf("the API node has read %d items, expected 0 from the wrong replica", len(items))
	}
	startTime := archive.GetSecond(time.Now())
	s.requestSnapshot()
	return startTime
}

func (s *system) requireFourItemsSince(startTime archive.Second) {
	for second, latestTime := startTime, s.getStatus().Chain.LatestTime; second <= latestTime; second++ {
		if itemCount := s.countPlannedItems(s.planRestore(restore.Selection{Time: second})); itemCount != 4 {
			s.t.Fatalf("the backup of %v has %d items, expected 4", second, itemCount)
		}
	}
}

func TestTimeBeforeAReplicaWasOutvotedRestoresEveryItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startWithWrongReplica(t)
		startTime := s.startWrongReader()
		s.waitForOutvote()
		s.waitUntil("a snapshot is complete", func() bool { return s.getStatus().SnapshotTime > startTime })
		s.requireFourItemsSince(startTime)
	})
}

// While a right replica is down, the other two differ. It then copies the writes that it has missed, and so has no vote.
func TestSnapshotOfDisputedRowsIsTakenOnlyIfNoOtherRemains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startWithWrongReplica(t)
		time.Sleep(10 * time.Second) // The restarted node is a voter again, and the first scrub has not begun.
		s.Machines[0].Shutdown()
		time.Sleep(5 * time.Second)
		startTime := s.startWrongReader()
		time.Sleep(30 * time.Second)
		s.Machines[0].Start()
		time.Sleep(30 * time.Second)
		s.requireFourItemsSince(startTime)
		s.removeFiles("snapshots/")
		s.waitUntil("a snapshot is complete", func() bool { return s.getStatus().SnapshotTime > startTime })
	})
}

func TestSnapshotIsTakenWhileAReplicaIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 3, 0, backup.Options{})
		s.startAPINode()
		s.createTable("accounts")
		s.putItems("accounts", 500, "a") // more than one page
		time.Sleep(35 * time.Second)
		s.Machines[2].Shutdown()
		startTime := archive.GetSecond(time.Now())
		s.requestSnapshot()
		s.waitUntil("a snapshot is complete", func() bool { return s.getStatus().SnapshotTime > startTime })
		if reports := s.verifyBackup(restore.Selection{}); reports[0].ItemCount != 500 {
			t.Errorf("the backup has %+v, expected 500 items", reports)
		}
	})
}

// countingFeed reports spanCounts as the counts of outvoted spans.
type countingFeed struct {
	kv.ChangeFeed
	spanCounts *atomic.Value
}

func (f countingFeed) CountOutvotedSpans(context.Context) (map[string]int64, error) {
	spanCounts, _ := f.spanCounts.Load().(map[string]int64)
	return spanCounts, nil
}

func TestRestartOfAnOutvotedNodeHidesNoLaterOutvote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, spanCounts := startStore(t, 1, 0, backup.Options{}), new(atomic.Value)
		s.wrapFeed = func(feed kv.ChangeFeed) kv.ChangeFeed { return countingFeed{feed, spanCounts} }
		s.startAPINode()
		s.createTable("accounts")
		time.Sleep(5 * time.Second)
		for _, step := range []struct {
			spanCounts    map[string]int64
			needsSnapshot bool
		}{{map[string]int64{"a": 3}, true}, {map[string]int64{"b": 2}, true}, {map[string]int64{"b": 1}, true}, {map[string]int64{}, false}} {
			snapshotTime := s.getStatus().SnapshotTime
			spanCounts.Store(step.spanCounts)
			time.Sleep(20 * time.Second)
			if hasSnapshot := s.getStatus().SnapshotTime != snapshotTime; hasSnapshot != step.needsSnapshot {
				t.Errorf("after the counts %v, hasSnapshot is %v", step.spanCounts, hasSnapshot)
			}
		}
	})
}

func TestUnconfirmedSnapshotOfAnOutvotedReplicaRestoresEveryItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, second := startWithOutvotedReplica(t)
		itemCount := s.countPlannedItems(s.planRestore(restore.Selection{Time: second}))
		laminatest.LogExpectedFailure(t, itemCount != 4, fmt.Sprintf("the backup of %v has %d items, expected 4", second, itemCount))
	})
}

// cutOffFeed reaches too few replicas while isCutOff is set.
type cutOffFeed struct {
	kv.ChangeFeed
	isCutOff *atomic.Bool
}

func (f cutOffFeed) ConfirmRows(ctx context.Context, version kv.Version, keyRange kv.Range, rows []kv.Row) error {
	if f.isCutOff.Load() {
		return kv.ErrUnavailable
	}
	return f.ChangeFeed.ConfirmRows(ctx, version, keyRange, rows)
}

func TestNodeThatCannotConfirmRowsLeavesTheSnapshotToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, isCutOff := startStore(t, 1, 0, backup.Options{}), new(atomic.Bool)
		peer := s.newPeer()
		s.wrapFeed = func(feed kv.ChangeFeed) kv.ChangeFeed { return cutOffFeed{feed, isCutOff} }
		s.startAPINode()
		s.createTable("accounts")
		s.waitForHealth(noProblems)
		isCutOff.Store(true)
		snapshotTime := s.getStatus().SnapshotTime
		s.requestSnapshot()
		s.waitForHealth("snapshot has made no progress")
		peer.startAPINode()
		s.waitUntil("a snapshot is complete", func() bool { return s.getStatus().SnapshotTime > snapshotTime })
		s.waitForHealth(noProblems)
	})
}
