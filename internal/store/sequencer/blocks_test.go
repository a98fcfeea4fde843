package sequencer

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// longOrder is an untrimmed order that exceeds the memory for records of its three voters.
type longOrder struct {
	*testCluster
	// absent has been down since before the order grew.
	absent *testNode
	// encoded has the first records, as a subscriber got them from the memory. wallTimes has the time of each.
	encoded   []byte
	version   kv.Version
	wallTimes []int64
}

func runLongOrder(t *testing.T, scenario func(*testing.T, *longOrder)) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			node.memoryBytes = 32 << 20
		}
		c.restartNodes(c.nodes...)
		o := &longOrder{testCluster: c, absent: c.getOthers(c.waitUntilHealthy())[0]}
		c.crashNodes(o.absent)
		for range 60 {
			c.proposeChanges(wire.Change{LeaderRegions: []string{strings.Repeat("x", 100_000)}})
		}
		c.proposeChanges(wire.Change{LeaderRegions: []string{"x"}})
		o.version = c.findLeader().GetState().Version
		o.encoded, o.wallTimes = o.pullRecords(c.findLeader())
		time.Sleep(verdictRetention + 2*checkpointInterval)
		scenario(t, o)
	})
}

func (o *longOrder) pullRecords(node *testNode) (encoded []byte, wallTimes []int64) {
	o.t.Helper()
	for after := kv.Version(0); after < o.version; {
		response, err := node.readOrder(o.newContext(time.Second), wire.ReadOrderRequest{After: after, Until: o.version})
		records, decodeError := wire.DecodeOrderRecords(response.Records)
		if err := errors.Join(err, decodeError); err != nil || len(records) == 0 {
			o.t.Fatalf("%s has no record after version %d: IsLost=%t, error %v", node.Name, after, response.IsLost, err)
		}
		encoded, wallTimes = append(encoded, response.Records...), append(wallTimes, response.WallTimesMicros...)
		after = records[len(records)-1].Version
	}
	return encoded, wallTimes
}

// expectRecordsOnDisk checks that node has the first records only on its disk, and serves them through both methods.
func (o *longOrder) expectRecordsOnDisk(node *testNode) {
	o.t.Helper()
	o.inspectRaftMember(node, func(r *raftMember) {
		firstIndex, _ := r.memory.FirstIndex()
		if l := &r.recordLog; len(l.blockStarts) < 3 || l.records[0].version <= o.version || firstIndex != l.memoryStart.Index+1 {
			o.t.Errorf("%s has %d blocks, and in memory the records from version %d and the entries from %d",
				node.Name, len(l.blockStarts), l.records[0].version, firstIndex)
		}
	})
	var streamed []byte
	for after := kv.Version(0); after < o.version; {
		records, end, err := o.readOrder(node.Address, after, 100*time.Millisecond)
		if err != nil || len(records) == 0 {
			o.t.Fatalf("%s streams no record after version %d: %+v, error %v", node.Name, after, end, err)
		}
		for _, record := range records {
			streamed, after = record.Append(streamed), record.Version
		}
	}
	if pulled, wallTimes := o.pullRecords(node); !bytes.Equal(pulled, o.encoded) || !slices.Equal(wallTimes, o.wallTimes) || !bytes.HasPrefix(streamed, o.encoded) {
		o.t.Errorf("%s serves other records from its disk than the leader did from its memory", node.Name)
	}
}

func TestReturningVoterGetsTheRecordsThatLeftTheMemory(t *testing.T) {
	runLongOrder(t, func(t *testing.T, o *longOrder) {
		leader := o.findLeader()
		o.startNodes(o.absent)
		o.waitUntilHealthy()
		o.crashNodes(leader)
		o.commitUpdate("key")
		o.expectRecordsOnDisk(o.absent)

		o.restartNodes(o.nodes...)
		leader = o.waitUntilHealthy()
		o.expectRecordsOnDisk(leader)
		if err := o.trimOrder(leader); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		names, err := leader.disk.List(testDirectory)
		if _, end, _ := o.readOrder(leader.Address, 0, time.Second); !end.IsTrimmed || err != nil || len(names) > 3 || leader.GetState().RetainedBytes > blockBytes {
			t.Errorf("after the trim: %+v, %d retained bytes, the files %q, error %v", end, leader.GetState().RetainedBytes, names, err)
		}
	})
}

func TestForcedRecoveryKeepsTheRecordsThatLeftTheMemory(t *testing.T) {
	runLongOrder(t, func(t *testing.T, o *longOrder) {
		survivor := o.findLeader()
		o.crashNodes(o.nodes...)
		if _, err := ForceRecovery(survivor.disk, testDirectory, RecoveryOptions{NodeName: survivor.Name, Now: time.Now()}); err != nil {
			t.Fatal(err)
		}
		o.startNodes(o.nodes...)
		o.waitUntilHealthy()
		for _, node := range o.nodes {
			o.expectRecordsOnDisk(node)
		}
	})
}

func TestVoterWithADamagedBlockIsRefilledByTheOthers(t *testing.T) {
	runLongOrder(t, func(t *testing.T, o *longOrder) {
		o.startNodes(o.absent)
		damaged := o.waitUntilHealthy()
		o.restartNodes(damaged) // empties its cache
		o.waitUntilHealthy()
		file, err := damaged.disk.OpenReadWrite(testDirectory+"/000000000002.raft", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.WriteAt([]byte{0xFF}, 1000)
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		if records, _, _ := o.readOrder(damaged.Address, 0, 2*reopenDelay); len(records) > 0 {
			t.Fatalf("the damaged block yields %d records", len(records))
		}
		o.waitUntilHealthy()
		o.expectRecordsOnDisk(damaged)
	})
}
