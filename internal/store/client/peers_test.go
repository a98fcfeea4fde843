package client

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestHedgeDelayFollowsSuccessfulCallsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 200 * time.Millisecond
		var peers peerSet
		recordCalls := func(callErr error) {
			for range 200 {
				timer := peers.startTimer("peer")
				time.Sleep(latency)
				timer.stop(callErr)
			}
		}
		if recordCalls(io.EOF); peers.getHedgeDelay() != minHedgeDelay {
			t.Errorf("hedge delay %v after failed calls, expected %v", peers.getHedgeDelay(), minHedgeDelay)
		}
		if recordCalls(nil); peers.getHedgeDelay() <= latency*3/2 {
			t.Errorf("hedge delay %v would repeat ordinary calls of %v", peers.getHedgeDelay(), latency)
		}
	})
}

func TestConsistentlySlowPeerIsAvoidedBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 10 * time.Millisecond
		var peers peerSet
		recordCalls := func(address string, callCount int, duration time.Duration) {
			for range callCount {
				timer := peers.startTimer(address)
				time.Sleep(duration)
				timer.stop(nil)
			}
		}
		recordCalls("fast", 200, latency)
		for round := 0; !peers.isSuspect("slow", time.Now()); round++ {
			if round == 50 {
				t.Fatal("a peer just below the hedge delay is never avoided")
			}
			recordCalls("fast", 20, latency)
			recordCalls("slow", 1, latency*19/10)
		}
		if peers.isSuspect("fast", time.Now()) || peers.isSuspect("slow", time.Now().Add(slowPeerAvoidance)) {
			t.Errorf("expected only the slow peer to be avoided, for %v", slowPeerAvoidance)
		}
	})
}
