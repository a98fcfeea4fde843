package protocolmodel

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

var (
	roundTripsText = flag.String("round-trips", "12,65,50", "milliseconds between the regions 0-1, 0-2 and 1-2")
	replicasText   = flag.String("replicas", "1,1,1", "replicas in each region")
	regionRate     = flag.Float64("region-rate", 300, "calls per second in each region")
	regionDuration = flag.Duration("region-duration", 2*time.Second, "simulated time that TestRegionModel measures")
)

const regionCount = 3

// regionalLoad is the peak mix through one client, without HTTP.
type regionalLoad struct {
	client                        *store.Connection
	mutex                         sync.Mutex
	writeLatencies, readLatencies []time.Duration
}

func (l *regionalLoad) run(t *testing.T, mix *workload, startTime time.Time) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for time.Since(startTime) < *regionDuration {
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second) / *regionRate))
		calls.Go(func() {
			callTime := time.Now()
			isWrite, err := mix.runCall(t.Context(), l.client)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			switch {
			case err != nil:
				t.Errorf("a call failed with no fault: %v", err)
			case callTime.After(startTime) && isWrite:
				l.writeLatencies = append(l.writeLatencies, time.Since(callTime))
			case callTime.After(startTime):
				l.readLatencies = append(l.readLatencies, time.Since(callTime))
			}
		})
	}
}

func getMedian(samples []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(samples))[len(samples)/2]
}

// Region 0 leads. In simulated time, a read and a write each take one round trip to it, or from it to the nearest region.
func TestRegionModel(t *testing.T) {
	var roundTrips storetest.RoundTrips
	if _, err := fmt.Sscanf(*roundTripsText, "%d,%d,%d", &roundTrips[0], &roundTrips[1], &roundTrips[2]); err != nil {
		t.Fatal(err)
	}
	for i := range roundTrips {
		roundTrips[i] *= time.Millisecond
	}
	replicaCounts := make([]int, regionCount)
	if _, err := fmt.Sscanf(*replicasText, "%d,%d,%d", &replicaCounts[0], &replicaCounts[1], &replicaCounts[2]); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{
			NodeCount: 3 * regionCount, RegionCount: regionCount, Seed: rand.Uint64(), SyncLatency: *syncLatency,
			ReplicaCounts: replicaCounts,
		})
		splitKeys := splitKeySpaces(t, cluster, 2)
		byteCount := cluster.SetRoundTrips(roundTrips)
		var loads [regionCount]regionalLoad
		for region := range loads {
			loads[region].client = cluster.Connect(fmt.Sprint("api-", region), cluster.ChooseZone(region))
			if _, _, err := loads[region].client.GetFresh(t.Context(), splitKeys); err != nil {
				t.Fatal(err)
			}
		}
		loadCount := len(slices.DeleteFunc(slices.Clone(replicaCounts), func(count int) bool { return count == 0 }))
		mix := &workload{merchantCount: 1e6, paymentsPerSecond: *regionRate * float64(loadCount) * 3 / 22}
		startTime := time.Now().Add(2 * time.Second)
		var running sync.WaitGroup
		for region := range loads {
			if replicaCounts[region] > 0 { // a witness has no API node
				running.Go(func() { loads[region].run(t, mix, startTime) })
			}
		}
		time.Sleep(time.Until(startTime))
		byteCount.Store(0)
		time.Sleep(*regionDuration)
		t.Logf("wide-area payload per payment, with 5-byte values: %.0f bytes",
			float64(byteCount.Load())/regionDuration.Seconds()/mix.paymentsPerSecond)
		running.Wait()

		const readMargin, writeMargin = 3 * time.Millisecond, 8 * time.Millisecond
		commitTime := min(roundTrips.Get(0, 1), roundTrips.Get(0, 2))
		for region := range loads {
			if replicaCounts[region] == 0 {
				continue
			}
			writes, reads := loads[region].writeLatencies, loads[region].readLatencies
			t.Logf("region %d, p50 / p99: write %s, read %s", region, formatLatency(writes), formatLatency(reads))
			leaderTime := commitTime
			if region > 0 {
				leaderTime = roundTrips.Get(0, region)
			}
			if getMedian(reads) > leaderTime+readMargin || getMedian(writes) > leaderTime+writeMargin {
				t.Errorf("region %d takes more round trips than expected", region)
			}
		}
	})
}
