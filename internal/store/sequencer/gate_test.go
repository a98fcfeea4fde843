package sequencer

import (
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

var (
	homeLogNode     = wire.Node{ID: 10, Name: "home-log", Region: "home", Roles: []wire.Role{wire.RoleLog}}
	drainingLogNode = wire.Node{ID: 11, Name: "remote-log", Region: "remote", Roles: []wire.Role{wire.RoleLog}, IsDraining: true}
	logNodeChanges  = []wire.Change{{PutNode: &homeLogNode}, {PutNode: &drainingLogNode}}
)

// gatedFollower is a voter outside the region of homeLogNode. It hears only from the leaders that the test plays.
type gatedFollower struct {
	cluster *testCluster
	node    *testNode
	// last and record describe the end of the leader's log.
	last   membership.LogPosition
	record wire.OrderRecord
}

func isolateFollower(c *testCluster) *gatedFollower {
	f := &gatedFollower{cluster: c, node: c.getOthers(c.findLeader())[0]}
	c.waitUntil("the follower's topology", wire.SubscriptionDuration, func() bool {
		return f.node.GetState().Topology.Epoch == c.findLeader().GetState().Topology.Epoch
	})
	c.crashNodes(c.getOthers(f.node)...)
	synctest.Wait()
	c.inspectRaftMember(f.node, func(r *raftMember) {
		f.last = r.getLastEntry()
		entries, _ := r.memory.Entries(f.last.Index, f.last.Index+1, 1)
		f.record = wire.DecodeRecordVersions(entries[0].GetData()[clockReadingSize:])
	})
	return f
}

// buildEntry returns the leader's next entry. It is the first of a new term if record is nil.
func (f *gatedFollower) buildEntry(record *wire.OrderRecord) *raftpb.Entry {
	var data []byte
	if record == nil {
		f.last.Term++
	} else {
		f.record.PreviousVersion, f.record.Version = f.record.Version, f.record.Version+1
		f.record.Batches, f.record.Changes = record.Batches, record.Changes
		data = appendRecordEntry(nil, clockReading{}, &f.record)
	}
	f.last.Index++
	return &raftpb.Entry{Term: new(f.last.Term), Index: new(f.last.Index), Data: data}
}

// buildGatedEntry also reports a copy of its batch on drainingLogNode, which the record does not list.
func (f *gatedFollower) buildGatedEntry() *raftpb.Entry {
	id := wire.BatchID{Client: 1, Sequence: f.last.Index}
	f.node.recordNotices(wire.DurableNotice{ID: id, AppendResponse: wire.AppendResponse{Holder: drainingLogNode.ID}})
	return f.buildEntry(&wire.OrderRecord{Batches: []wire.OrderedBatch{{
		ID: id, Version: f.record.Version + 1, Holders: []wire.NodeID{homeLogNode.ID, wire.UnlistedHolder}, Committed: wire.Bitmap{1},
	}}})
}

// sendAppend passes entries, which follow the follower's log, and returns the index at which that ends afterwards.
func (f *gatedFollower) sendAppend(commitIndex uint64, entries ...*raftpb.Entry) (lastIndex uint64) {
	const leaderID = 1
	f.cluster.inspectRaftMember(f.node, func(r *raftMember) {
		previous := r.getLastEntry()
		r.messages <- envelope{claims: r.claims, message: &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(leaderID)), To: new(r.self.RaftID), Term: new(f.last.Term),
			Index: &previous.Index, LogTerm: &previous.Term, Entries: entries, Commit: &commitIndex,
		}}
		r.turnJob.Schedule()
	})
	synctest.Wait()
	f.cluster.inspectRaftMember(f.node, func(r *raftMember) { lastIndex = r.getLastEntry().Index })
	return lastIndex
}

// A leader that has committed an entry may be about to remove the draining node. The follower has applied none of them.
func TestLaggingFollowerCountsACopyOnADrainingNodeOnlyForANewLeader(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		c.proposeChanges(logNodeChanges...)
		f := isolateFollower(c)
		commitIndex := f.last.Index
		if lastIndex := f.sendAppend(commitIndex, f.buildGatedEntry(), f.buildEntry(nil)); lastIndex != f.last.Index {
			t.Fatalf("the log ends at %d under a new leader, expected %d", lastIndex, f.last.Index)
		}
		first := f.buildEntry(nil)
		if lastIndex := f.sendAppend(first.GetIndex(), first, f.buildGatedEntry()); lastIndex != first.GetIndex() {
			t.Errorf("the log ends at %d under a leader that has committed, expected %d", lastIndex, first.GetIndex())
		}
	})
}

// A commit index is stored only with a later entry, so a power loss leaves a follower in this state.
func TestFollowerLearnsTheCommitOfABatchsHolderFromTheHeldAppend(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		f := isolateFollower(c)
		commitIndex := f.last.Index
		registrationIndex := f.sendAppend(commitIndex, f.buildEntry(&wire.OrderRecord{Changes: logNodeChanges}))
		if lastIndex := f.sendAppend(registrationIndex, f.buildGatedEntry(), f.buildEntry(nil)); lastIndex != registrationIndex+2 {
			t.Errorf("the log ends at %d, expected %d", lastIndex, registrationIndex+2)
		}
	})
}

func TestFollowerWaitsForABatchWhoseHomeRegionIsUnknown(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		home := homeLogNode
		home.Region = ""
		c.proposeChanges(wire.Change{PutNode: &home}, wire.Change{PutNode: &drainingLogNode})
		f := isolateFollower(c)
		commitIndex := f.last.Index
		if lastIndex := f.sendAppend(commitIndex, f.buildGatedEntry(), f.buildEntry(nil)); lastIndex != commitIndex {
			t.Errorf("the log ends at %d, expected %d", lastIndex, commitIndex)
		}
	})
}
