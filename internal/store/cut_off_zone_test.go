package store_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// measureLongestCall returns the longest simulated duration of a write and a read of its key, over about duration.
func measureLongestCall(t *testing.T, client kv.Store, duration time.Duration) (longest time.Duration) {
	t.Helper()
	for index, deadline := 0, time.Now().Add(duration); time.Now().Before(deadline); index++ {
		key, startTime := fmt.Sprint("key-", index), time.Now()
		writeKey(t, client, key)
		expectKey(t, client, key, true)
		longest = max(longest, time.Since(startTime))
		time.Sleep(20 * time.Millisecond)
	}
	return longest
}

// The zone's nodes keep running, and its packets are dropped, so no refused connection reveals the fault.
func TestCallsStopWaitingForTheCutOffZoneOfTheLeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 9})
		leaderZone, clientZone := cluster.FindLeader().Zone, storetest.GetZone(0)
		if clientZone == leaderZone {
			clientZone = storetest.GetZone(1)
		}
		client := cluster.Connect("api", clientZone)
		measureLongestCall(t, client, time.Second) // opens the connections
		normal := measureLongestCall(t, client, 2*time.Second)
		for _, machine := range cluster.Machines {
			cluster.Network.SetIsolated(machine.Host, machine.Zone == leaderZone)
		}
		measureLongestCall(t, client, 10*time.Second)
		if longest := measureLongestCall(t, client, 5*time.Second); longest > 3*normal {
			t.Errorf("a call took %v over 10 s after the cut, expected at most three times %v", longest, normal)
		}
	})
}
