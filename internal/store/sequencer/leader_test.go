package sequencer

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/conflict"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/ordering"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// channelReply passes on the response to a submission, or nil after a failure.
type channelReply chan []byte

func (r channelReply) Send(payload []byte) { r <- bytes.Clone(payload) }
func (r channelReply) Fail(error)          { r <- nil }

// prepareUpdate returns a submission that the leader can decide at once.
func prepareUpdate(t *testing.T, seed conflict.Seed, readVersion kv.Version) (*ordering.Submission, channelReply) {
	request, reply := buildUpdate(readVersion, "key"), make(channelReply, 1)
	submitted, err := ordering.DecodeSubmission(request.Append(nil), seed, reply)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Microsecond) // frees a version
	return submitted, reply
}

func (l *leader) decideIntoOpenRecord(t *testing.T, submitted *ordering.Submission) {
	l.queue, l.minRecordInterval = append(l.queue, submitted), wire.IdleTickInterval
	l.proposeEntries()
	if !l.orderer.HasOpenBatches() {
		t.Error("the batch is not in the open record")
	}
}

// A full queue once refused batches, whose retries then took most of the leader's time.
func TestLongQueueIsReportedAndNotRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		const batchCount, waitDuration = 2 * queueCapacity, time.Millisecond
		node := c.waitUntilHealthy()
		readVersion := c.commitUpdate("other").response.State.Version
		var submissions []*ordering.Submission
		var replies []channelReply
		for range batchCount {
			submitted, reply := prepareUpdate(t, node.hashSeed, readVersion)
			submissions, replies = append(submissions, submitted), append(replies, reply)
		}
		c.commitUpdate("other") // Each batch needs a version, and few are free after this record.
		c.inspectRaftMember(node, func(r *raftMember) {
			for _, submitted := range submissions {
				r.queueSubmission(submitted)
				submitted.ArrivalTime = submitted.ArrivalTime.Add(-waitDuration)
			}
			r.leader.proposeEntries()
			if delay := node.GetState().QueueDelay; delay != waitDuration {
				t.Errorf("the queue's delay is %v, expected %v", delay, waitDuration)
			}
		})
		for index, reply := range replies {
			if <-reply == nil {
				t.Fatalf("batch %d of %d was refused", index, batchCount)
			}
		}
		if delay := node.GetState().QueueDelay; delay != 0 {
			t.Errorf("the delay of an empty queue is %v", delay)
		}
	})
}

// The leader decides no batch until its transfer to an unreachable voter times out.
func TestQueueOfTheLeaderIsBoundedByBytes(t *testing.T) {
	for name, endsTerm := range map[string]bool{"decided": false, "term ends": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
				const acceptedCount, refusedCount = 4, 3
				node := c.waitUntilHealthy()
				successor, readVersion := c.getOthers(node)[0], c.commitUpdate("other").response.State.Version
				successorID, key := successor.view.Load().voterID, strings.Repeat("k", 1000)
				c.partitionNodes(successor)
				c.inspectRaftMember(node, func(r *raftMember) {
					r.maxQueuedBytes = acceptedCount * 2 * int64(len(key)) // A request has key twice.
					r.node.TransferLeadership(successorID)
				})
				errs := make(chan error, acceptedCount+refusedCount)
				for range cap(errs) {
					request := buildUpdate(readVersion, key)
					c.client.Start(node.Address, wire.MethodSubmit, request.Append(nil), func(_ []byte, err error) { errs <- err })
				}
				for range refusedCount {
					if err := <-errs; err == nil || !strings.Contains(err.Error(), errOverloaded.Error()) {
						t.Fatalf("error %v for a batch beyond the limit, expected %q", err, errOverloaded)
					}
				}
				if endsTerm {
					c.inspectRaftMember(node, func(r *raftMember) { r.setLeader(0) })
				}
				for range acceptedCount {
					if err := <-errs; (err != nil) != endsTerm {
						t.Errorf("error %v for a queued batch, expected one only at the end of the term", err)
					}
				}
				if byteCount := node.queuedBytes.Load(); byteCount != 0 {
					t.Errorf("the empty queue counts %d bytes, expected 0", byteCount)
				}
			})
		})
	}
}

// A delay that outlasted its term would throttle the node's next term until its first decision.
func TestFormerLeaderReportsNoQueueDelay(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		node := c.waitUntilHealthy()
		c.inspectRaftMember(node, func(r *raftMember) {
			r.queueDelay.Store(int64(time.Second))
			r.setLeader(0)
			if delay := node.GetState().QueueDelay; delay != 0 {
				t.Errorf("the delay after the end of the term is %v, expected 0", delay)
			}
		})
	})
}

func TestStepOfTheClockWaitsForTheDecidedBatches(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		node := c.waitUntilHealthy()
		before := c.commitUpdate("other").response.State
		submitted, reply := prepareUpdate(t, node.hashSeed, before.Version)
		c.inspectRaftMember(node, func(r *raftMember) {
			l := r.leader
			l.decideIntoOpenRecord(t, submitted)
			l.clock.wallTime, l.clock.hasStepped = l.clock.wallTime.Add(time.Hour), true
		})
		response, err := wire.DecodeSubmitResponse(<-reply)
		if err != nil || !response.Committed.Contains(0) || response.State.WallTime.Sub(before.WallTime) > time.Second {
			t.Errorf("response %+v and error %v, expected a commit within a second of %v", response, err, before.WallTime)
		}
		if response := c.submitToLeader(buildUpdate(response.Version, "third")); response.Committed.Contains(0) {
			t.Errorf("a transaction that read before the step has committed: %+v", response)
		}
	})
}

func TestBatchThatArrivesBeforeADueStepIsDecidedAfterIt(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		node := c.waitUntilHealthy()
		submitted, reply := prepareUpdate(t, node.hashSeed, c.commitUpdate("other").response.State.Version)
		c.inspectRaftMember(node, func(r *raftMember) {
			l := r.leader
			l.clock.wallTime, l.clock.hasStepped = l.clock.wallTime.Add(time.Hour), true
			l.queue = append(l.queue, submitted)
		})
		if response, err := wire.DecodeSubmitResponse(<-reply); err != nil || response.Committed.Contains(0) {
			t.Errorf("response %+v and error %v, expected an abort of the read from before the step", response, err)
		}
	})
}

// Raft drops proposals during a transfer, so the open record must wait for the transfer's end.
func TestOpenRecordCommitsOnceAcrossALeadershipTransfer(t *testing.T) {
	for name, isSuccessful := range map[string]bool{"successful": true, "failed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
				node := c.waitUntilHealthy()
				successor, readVersion := c.getOthers(node)[0], c.commitUpdate("other").response.State.Version
				submitted, reply := prepareUpdate(t, node.hashSeed, readVersion)
				request := submitted.Request
				if !isSuccessful {
					c.partitionNodes(successor)
				}
				successorID := successor.view.Load().voterID
				c.inspectRaftMember(node, func(r *raftMember) {
					r.leader.decideIntoOpenRecord(t, submitted)
					r.node.TransferLeadership(successorID)
				})
				if encoded := <-reply; (encoded == nil) != isSuccessful {
					t.Errorf("response %x, expected a verdict only from a leader that has kept its term", encoded)
				}
				first, second := c.submitToLeader(request), c.submitToLeader(request)
				if first.Version != second.Version || first.Committed.Contains(0) != second.Committed.Contains(0) ||
					(!isSuccessful && !first.Committed.Contains(0)) {
					t.Errorf("responses %+v and %+v, expected equal verdicts, and a commit if the term was kept", first, second)
				}
			})
		})
	}
}
