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
		if recordCalls(nil); peers.getHedgeDelay() <= 2*latency {
			t.Errorf("hedge delay %v would repeat ordinary calls of %v", peers.getHedgeDelay(), latency)
		}
	})
}
