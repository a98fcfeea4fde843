package backup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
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

// startWithOutvotedReplica returns a system with 4 items, after the repair of a replica that lacked them.
// second is a restorable time whose latest snapshot was read from that replica.
func startWithOutvotedReplica(t *testing.T) (s *system, second archive.Second) {
	s = startStore(t, 3, 0, backup.Options{})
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
	s.startAPINode()
	s.requestSnapshot()
	s.waitUntil("the backup lacks the items", func() bool { return s.countPlannedItems(s.planRestore(restore.Selection{})) == 0 })
	second = s.planRestore(restore.Selection{}).Point.Time

	s.waitUntil("the replica is outvoted", func() bool {
		return slices.ContainsFunc(s.GetStatus().Nodes, func(node wire.NodeStatus) bool { return node.OutvotedSpanCount > 0 })
	})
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

func TestTimeBeforeAReplicaWasOutvotedRestoresEveryItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, second := startWithOutvotedReplica(t)
		itemCount := s.countPlannedItems(s.planRestore(restore.Selection{Time: second}))
		laminatest.LogExpectedFailure(t, itemCount != 4, fmt.Sprintf("the backup of %v has %d items, expected 4", second, itemCount))
	})
}
