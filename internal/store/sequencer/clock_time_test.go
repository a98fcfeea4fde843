package sequencer

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestClusterTimeFollowsItsReadings(t *testing.T) {
	var clock clusterTime
	var version kv.Version
	for index, step := range []struct {
		elapsed, reading time.Duration
		kind             readingKind
		expected         time.Duration
		resetCount       int
	}{
		{time.Hour, 1000 * time.Second, readingMonotonic, 1000 * time.Second, 0},
		{time.Second, 2000 * time.Second, readingMonotonic, 2000 * time.Second, 0},
		{100 * time.Second, 1100 * time.Second, readingMonotonic, 2099 * time.Second, 0},
		{time.Hour, 1200 * time.Second, readingRecovery, 2099*time.Second + time.Microsecond, 0},
		{time.Second, 1201 * time.Second, readingExact, 1201 * time.Second, 1},
		{time.Hour, 1300 * time.Second, readingRecovery, 1300 * time.Second, 1},
	} {
		previousVersion := version
		version += wire.VersionsIn(step.elapsed)
		reading, err := decodeClockReading(clockReading{step.reading.Microseconds(), step.kind}.append(nil))
		clock.applyReading(reading, previousVersion, version)
		if err != nil || clock.WallTimeMicros != step.expected.Microseconds() || len(clock.Resets) != step.resetCount {
			t.Fatalf("after step %d the time is %+v with the error %v, expected %v and %d resets",
				index, clock, err, step.expected, step.resetCount)
		}
	}
}

func TestStateOfRelease030KeepsItsTimeAndItsBackwardSteps(t *testing.T) {
	s, err := decodeState(&raftpb.Snapshot{Data: []byte(`{"version":30,"wall_time_micros":50000000,"topology":{},"clock_jumps":[
		{"previous_version":9,"version":10,"previous_time_micros":1000000,"time_micros":90000000,"follows_outage":true},
		{"previous_version":19,"version":20,"previous_time_micros":90000000,"time_micros":50000000}],"has_new_leader":true}`)})
	if err != nil || s.getClockTime().Unix() != 50 {
		t.Fatalf("the snapshot has the clock time %v and the error %v, expected the second 50", s.getClockTime(), err)
	}
	applyRecord := func(header []byte) {
		record := wire.OrderRecord{PreviousVersion: s.Version, Version: s.Version + 100}
		if _, err := s.applyEntry(&raftpb.Entry{Data: record.Append(header)}); err != nil {
			t.Fatal(err)
		}
	}
	applyRecord(binary.LittleEndian.AppendUint64(nil, 49_999_000))
	applyRecord(binary.LittleEndian.AppendUint64(nil, 40_000_000))
	applyRecord(clockReading{30_000_000, readingMonotonic}.append(nil))
	expected := []kv.ClockReset{
		{Version: 20, TimeMicros: 50_000_000, PreviousTimeMicros: 90_000_000},
		{Version: 230, TimeMicros: 40_000_000, PreviousTimeMicros: 49_999_000},
	}
	if s.WallTimeMicros != 40_000_099 || !slices.Equal(s.listResets(), expected) {
		t.Errorf("the time is %d with the resets %v, expected 40000099 and %v", s.WallTimeMicros, s.listResets(), expected)
	}
}

func TestClusterTimeNeverDecreasesAcrossLeadersAndRestarts(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				var last wire.LeaderState
				for range 12 {
					offset := time.Duration(random.IntN(7200)-3600) * time.Second
					for _, node := range c.nodes {
						node.clockOffset.Store(int64(offset))
					}
					c.restartNodes([][]*testNode{nil, {c.waitUntilHealthy()}, c.nodes}[random.IntN(3)]...)
					c.waitForLeader()
					for range 10 {
						time.Sleep(300 * time.Millisecond)
						next := c.submitToLeader(buildUpdate(c.findLeader().view.Load().state.Version, "key")).State // A step aborts it.
						elapsed := time.Duration(next.Version-last.Version) * time.Microsecond
						if last.Version != 0 && next.WallTime.Sub(last.WallTime) < elapsed*99/100 {
							t.Fatalf("the state %+v follows %+v, expected at least 99%% of the elapsed versions", next, last)
						}
						last = next
					}
					if lag := time.Since(last.WallTime.Add(-offset)); lag > time.Second {
						t.Fatalf("the cluster time is %v behind the voters' clocks", lag)
					}
				}
			})
		})
	}
}

func TestNoTransactionCommitsAcrossAStepOfTheClusterTime(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		setClocks := func(offset time.Duration) {
			for _, node := range c.nodes {
				node.clockOffset.Store(int64(offset))
			}
			time.Sleep(2 * time.Second)
		}
		checkVerdict := func(description string, isCommitExpected bool, changeTime func()) {
			readVersion := c.commitUpdate("other").response.State.Version
			changeTime()
			if response := c.submitToLeader(buildUpdate(readVersion, "key")); response.Committed.Contains(0) != isCommitExpected {
				t.Errorf("across %s the response is %+v, expected a commit: %t", description, response, isCommitExpected)
			}
		}
		checkVerdict("no step", true, func() { setClocks(0) })
		checkVerdict("a forward step", false, func() { setClocks(time.Hour) })
		setClocks(0)
		checkVerdict("a reset", false, func() {
			if _, err := c.findLeader().handleResetClock(c.newContext(time.Second), struct{}{}); err != nil {
				t.Fatal(err)
			}
		})
	})
}
