package sequencer

import (
	"errors"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestVerdictsWithinOneBatch(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		admission := wire.Admission{ShedPercent: 30}
		c.findLeader().SetAdmission(admission)
		request := buildUpdate(c.findLeader().GetState().Version, "key")
		request.Transactions[0].ChangesMetadata = true
		request.Transactions = append(request.Transactions, request.Transactions[0], wire.Transaction{}, wire.Transaction{ReadVersion: request.Expiry})
		response := c.submitToLeader(request)
		if !reflect.DeepEqual(response.Committed, wire.Bitmap{1}) || !reflect.DeepEqual(response.Aborts, []wire.Abort{{Position: 1, ReadIndexes: []int{0}}}) {
			t.Errorf("response %+v; expected a commit, a conflict and two invalid read versions", response)
		}
		request.ID.Sequence++
		if state := c.submitToLeader(request).State; state.MetadataVersion != response.Version || state.Admission != admission {
			t.Errorf("state %+v; expected metadata version %d and %+v", state, response.Version, admission)
		}
	})
}

func TestBatchIsOrderedOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		request := buildUpdate(c.findLeader().GetState().Version, "key")
		var responses [2]wire.SubmitResponse
		var calls sync.WaitGroup
		for i := range responses {
			calls.Go(func() { responses[i], _ = c.submitBatch(c.findLeader().Address, request, time.Second) })
		}
		calls.Wait()
		if responses[0].Version != responses[1].Version || !responses[1].Committed.Contains(0) {
			t.Fatalf("concurrent duplicates: %+v", responses)
		}
		c.expectVerdict(committedBatch{request, responses[0]})
		c.crashNodes(c.findLeader())
		c.expectVerdict(committedBatch{request, responses[0]})
	})
}

func TestExpiryAndVerdictRetention(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 0, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		advanceAndTrim := func(duration time.Duration) {
			time.Sleep(duration)
			if err := c.trimOrder(node); err != nil {
				t.Fatal(err)
			}
		}
		batch := c.commitUpdate("key")
		if _, err := c.submitBatch(node.Address, buildUpdate(wire.VersionsIn(time.Minute), "key"), time.Second); err == nil {
			t.Error("a batch that would outlive its verdict was accepted")
		}
		advanceAndTrim(verdictRetention - time.Second)
		c.expectVerdict(batch)
		if response := c.submitToLeader(buildUpdate(batch.response.Version, "key")); response.Outcome != wire.OutcomeExpired {
			t.Errorf("late batch: %+v; expected OutcomeExpired", response)
		}
		advanceAndTrim(2 * checkpointInterval)
		for range 2 {
			if response := c.submitToLeader(batch.request); response.Outcome != wire.OutcomeUnknown {
				t.Errorf("dropped verdict: %+v; expected OutcomeUnknown", response)
			}
			c.restartNodes(node)
		}
	})
}

func TestRecordsAreKeptUntilTrimmed(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 0, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		time.Sleep(2 * verdictRetention)
		if records, _, err := c.readOrder(node.Address, 0, callTimeout); err != nil || len(records) < int(2*verdictRetention/wire.IdleTickInterval) {
			t.Fatalf("%d records, error %v; expected one per idle tick", len(records), err)
		}
		if err := c.trimOrder(node); err != nil {
			t.Fatal(err)
		}
		if _, end, err := c.readOrder(node.Address, 0, callTimeout); err != nil || !end.IsTrimmed {
			t.Errorf("end %+v, error %v; expected IsTrimmed", end, err)
		}
		if records, _, err := c.readOrder(node.Address, node.GetState().TrimVersion, callTimeout); err != nil || len(records) == 0 {
			t.Errorf("%d records after the trim version, error %v", len(records), err)
		}
	})
}

func TestNewLeaderAbortsEarlierReadsAndContinuesVersions(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		stale := buildUpdate(c.findLeader().GetState().Version, "key")
		lastVersion := c.commitUpdate("key").response.Version
		c.crashNodes(c.findLeader())
		response := c.submitToLeader(stale)
		if response.Outcome != wire.OutcomeOrdered || response.Committed.Contains(0) {
			t.Errorf("stale transaction: %+v; expected an abort", response)
		}
		if response.Version <= lastVersion || response.Version > lastVersion+wire.VersionsIn(wire.IdleTickInterval) {
			t.Errorf("version %d follows %d", response.Version, lastVersion)
		}
	})
}

func TestNewLeaderAnswersNothingBeforeItsFirstCommit(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		// No disk has the commit index of this batch yet.
		batch := c.commitUpdate("key")
		c.restartNodes(c.nodes...)
		for _, node := range c.nodes {
			node.syncDelay.Store(int64(50 * time.Millisecond))
		}
		var state wire.LeaderState
		for i := 0; state.WallTime.IsZero() && i < 100_000; i++ {
			state, _ = c.getReadVersion(c.nodes[i%3].Address)
		}
		if state.Version < batch.response.Version {
			t.Errorf("read version %d is below the acknowledged version %d", state.Version, batch.response.Version)
		}
	})
}

func TestDeposedLeaderAnswersNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		deposed := c.findLeader()
		request := buildUpdate(deposed.GetState().Version, "key")
		c.partitionNodes(deposed)
		result := make(chan error, 1)
		go func() {
			_, err := c.submitBatch(deposed.Address, request, 2*time.Second)
			result <- err
		}()
		c.waitForLeader(deposed)
		c.commitUpdate("key")
		if !deposed.GetState().IsLeader {
			t.Fatal("the scenario needs the deposed leader to be unaware of its successor")
		}
		if state, err := c.getReadVersion(deposed.Address); err == nil {
			t.Errorf("stale read version %d was confirmed", state.Version)
		}
		if err := <-result; !errors.Is(err, rpc.RemoteError{Message: errNotLeader.Error()}) {
			t.Errorf("submission to the deposed leader: error %v; expected %v", err, errNotLeader)
		}
		c.network.Heal()
		c.waitUntilHealthy()
		if response := c.submitToLeader(request); response.Committed.Contains(0) {
			t.Errorf("the deposed leader's verdict took effect: %+v", response)
		}
	})
}

func TestVerdictWaitsForTheDisksOfAMajority(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			node.syncDelay.Store(int64(200 * time.Millisecond))
		}
		batch := c.commitUpdate("key")
		c.restartNodes(c.nodes...)
		c.expectVerdict(batch)
	})
}

func TestBurstDoesNotRunVersionsAheadOfTime(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 0, func(t *testing.T, c *testCluster) {
		const batchCount = 3000
		readVersion, versions := c.commitUpdate("key").response.State.Version, make(chan kv.Version, batchCount)
		for range batchCount {
			request := buildUpdate(readVersion, "key")
			c.client.Start(c.nodes[0].Address, wire.MethodSubmit, request.Append(nil), func(payload []byte, _ error) {
				response, _ := wire.DecodeSubmitResponse(payload) // an error gives version 0
				versions <- response.Version
			})
		}
		previous := readVersion
		for range batchCount {
			version := <-versions
			if version <= previous || version > wire.VersionsIn(time.Since(c.startTime)) {
				t.Fatalf("version %d follows %d after %v", version, previous, time.Since(c.startTime))
			}
			previous = version
		}
	})
}

func TestWallTimeIgnoresOneFaultyClock(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			for _, offset := range []time.Duration{time.Hour, -time.Hour, 0} {
				node.clockOffset.Store(int64(offset))
				time.Sleep(2 * time.Second)
				if skew := time.Since(c.commitUpdate("key").response.State.WallTime); skew.Abs() > 10*time.Millisecond {
					t.Errorf("wall time is off by %v with %s off by %v", skew, node.Name, offset)
				}
			}
		}
	})
}

func TestProposalsAndWatch(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		leader, standby, ctx := c.findLeader(), c.nodes[3], c.newContext(time.Minute)
		follower, initial := c.getOthers(leader)[0], leader.GetState()
		results := make(chan error)
		for _, key := range []string{"a", "b"} {
			go func() {
				results <- leader.Propose(ctx, wire.Proposal{Term: initial.Term, Epoch: initial.Topology.Epoch, Changes: []wire.Change{{Split: []byte(key)}}})
			}()
		}
		response, err := wire.WatchTopology.Call(ctx, c.client, follower.Address, wire.WatchRequest{Epoch: initial.Topology.Epoch})
		if first, second := <-results, <-results; (first == nil) == (second == nil) {
			t.Errorf("two proposals for one epoch: errors %v and %v; expected one", first, second)
		}
		topology := leader.GetState().Topology
		if err != nil || response.Leader != leader.Address || len(response.Changes) != 1 || !reflect.DeepEqual(initial.Topology.Apply(response.Changes[0]), topology) {
			t.Errorf("watch: %+v, error %v", response, err)
		}
		if leader.Propose(ctx, wire.Proposal{Term: initial.Term - 1, Epoch: topology.Epoch}) == nil || follower.Propose(ctx, wire.Proposal{Term: initial.Term, Epoch: topology.Epoch}) == nil {
			t.Error("a proposal for an earlier term, or on a follower, succeeded")
		}
		if position, err := wire.GetOrderPosition.Call(ctx, c.client, follower.Address, struct{}{}); err != nil || position.Topology.Epoch != topology.Epoch {
			t.Errorf("order position: %+v, error %v", position, err)
		}
		if _, err := wire.GetOrderPosition.Call(ctx, c.client, standby.Address, struct{}{}); err == nil || standby.HasState() || standby.GetMemberAddresses() != nil {
			t.Error("the standby has state")
		}
	})
}
