package peerhealth

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestHedgeDelayFollowsSuccessfulCallsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 200 * time.Millisecond
		var peers Tracker
		recordCalls := func(callErr error) {
			for range 200 {
				timer := peers.StartTimer("peer")
				time.Sleep(latency)
				timer.Stop(callErr)
			}
		}
		recordCalls(io.EOF)
		if peers.GetHedgeDelay() != minHedgeDelay {
			t.Errorf("hedge delay %v after failed calls, expected %v", peers.GetHedgeDelay(), minHedgeDelay)
		}
		recordCalls(nil)
		if peers.GetHedgeDelay() <= latency*3/2 {
			t.Errorf("hedge delay %v would repeat ordinary calls of %v", peers.GetHedgeDelay(), latency)
		}
	})
}

func TestSilentOrSlowPeerIsSuspectForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers Tracker
		timer := peers.StartTimer("slow")
		time.Sleep(10 * minHedgeDelay)
		if !peers.IsSuspect("slow", time.Now()) || peers.IsSuspect("other", time.Now()) {
			t.Error("expected only the silent peer to be suspect")
		}
		timer.Stop(nil)
		if !peers.IsSuspect("slow", time.Now()) || peers.IsSuspect("slow", time.Now().Add(maxAvoidance)) {
			t.Errorf("expected the slow peer to be suspect, for less than %v", maxAvoidance)
		}
	})
}

func TestFailedPeersRankLastInTheOrderOfTheirFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers Tracker
		peers.RecordFailure("first")
		time.Sleep(time.Second)
		peers.RecordFailure("second")
		flagged, first, second := peers.RankPeer("flagged", true, true), peers.RankPeer("first", false, false), peers.RankPeer("second", false, false)
		if flagged >= first || first >= second {
			t.Errorf("ranks %d, %d and %d, expected them to increase", flagged, first, second)
		}
		peers.ForgetFailure("second")
		if rank := peers.RankPeer("second", false, false); rank != 0 {
			t.Errorf("rank %d after a success, expected 0", rank)
		}
	})
}

func TestRemoteGroupHasItsOwnLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers Tracker
		recordCall := func(latency time.Duration) {
			timer := peers.StartGroupTimer("remote", "west")
			time.Sleep(latency)
			timer.Stop(nil)
		}
		recordCall(150 * time.Millisecond) // includes a handshake
		time.Sleep(maxGroupIdleTime)
		if !peers.NeedsSample("west", time.Now()) {
			t.Error("an idle group needs no sample")
		}
		const latency = 60 * time.Millisecond
		recordCall(latency)
		outage := peers.StartGroupTimer("other", "west")
		time.Sleep(maxGroupIdleTime / 2)
		outage.Stop(nil)
		if peers.GetRemoteLatency("west") != latency || peers.GetHedgeDelay() != minHedgeDelay {
			t.Errorf("remote latency %v, local hedge delay %v", peers.GetRemoteLatency("west"), peers.GetHedgeDelay())
		}
		if peers.IsSuspect("remote", time.Now()) || peers.NeedsSample("west", time.Now()) {
			t.Error("a peer with its group's latency is suspect, or needs a sample")
		}
	})
}

func TestNewAddressRemovesOnlyUnusedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers Tracker
		peers.StartTimer("former").Stop(nil)
		peers.StartTimer("silent")
		time.Sleep(2 * peerRetention)
		peers.RecordFailure("failed")
		peers.StartTimer("new")
		if peers.peers["former"] != nil || !peers.IsSuspect("silent", time.Now()) || !peers.IsSuspect("failed", time.Now()) {
			t.Errorf("the peers are %v; expected that only the former one is removed", peers.peers)
		}
	})
}
