package store_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// The steps are those of docs/operate/regions.md.
func TestClusterGainsRegionsAndOutlivesItsFirst(t *testing.T) {
	runLoadedCluster(t, storetest.Options{NodeCount: 3}, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		waitForText := func(expected string) {
			t.Helper()
			for startTime := time.Now(); ; time.Sleep(time.Second) {
				var text strings.Builder
				status := cluster.GetStatus()
				for _, problem := range status.Details {
					text.WriteString(problem.Message)
				}
				if strings.Contains(text.String(), expected) {
					return
				} else if time.Since(startTime) > time.Minute {
					t.Fatalf("the status has %v, expected %q", status.Details, expected)
				}
			}
		}
		addRegion := func(region string) {
			cluster.AddMachineWithRoles(region+"/zone", cluster.Machines[0].Roles)
			writeKey(t, cluster.Admin, region)
		}
		first := slices.Clone(cluster.Machines)
		for index, machine := range first {
			machine.Shutdown()
			machine.Region = "first"
			machine.Start()
			if index == 0 {
				waitForText("node store-1 has no region")
			}
			waitUntilSettled(t, cluster)
		}
		addRegion("second")
		waitForText(`node store-3 cannot join, because the cluster does not span its region "second"`)
		addRegion("third")
		addRegion("second")
		addRegion("third")
		cluster.SetRegions(wire.RegionsRequest{Regions: storetest.NameRegions("first", "second", "third")})
		time.Sleep(5 * time.Second)
		waitUntilSettled(t, cluster)
		if status := cluster.GetStatus(); !isFullyHealthy(status) || !status.Regions[0].CanBeLost {
			t.Fatalf("the status has %v and the regions %v", status.Details, status.Regions)
		}

		crashMachines(first)
		for _, machine := range first {
			if _, err := locator.CallLeader(t.Context(), cluster.Admin.Locator, wire.Drain, machine.Name); err != nil {
				t.Fatal(err)
			}
		}
		waitForText("keeps its vote until a third region has a store node")
		addRegion("fourth")
		cluster.SetRegions(wire.RegionsRequest{Regions: storetest.NameRegions("second", "third", "fourth")})
		waitUntilSettled(t, cluster)
		for _, key := range keys {
			expectKey(t, cluster.Admin, key, true)
		}
	})
}

// The node's own answer names no other sequencer, and precedes those of the other regions.
func TestNodeAtANewAddressFindsVotersInOtherRegions(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	options := storetest.Options{NodeCount: 3, RegionCount: 3}
	runLoadedCluster(t, options, func(t *testing.T, cluster *storetest.Cluster, _ []string) {
		cluster.SetRoundTrips(storetest.RoundTrips{roundTrip, roundTrip, roundTrip})
		moved := cluster.Machines[1]
		moved.Shutdown()
		time.Sleep(5 * time.Second)
		moved.SetAddress(moved.Host + ":7001")
		moved.Start()
		waitUntilSettled(t, cluster)
	})
}

// The rows are random, so each copy between regions takes at least their size.
func TestRangeEntersARegionOnce(t *testing.T) {
	const rowCount, rowBytes = 100, 50_000
	options := storetest.Options{NodeCount: 9, RegionCount: 3}
	runLoadedCluster(t, options, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		source := rand.NewChaCha8([32]byte{})
		for index := range rowCount {
			value := make([]byte, rowBytes)
			_, _ = source.Read(value)
			err := runTransaction(t, cluster.Admin, func(_ context.Context, transaction *kv.Transaction) error {
				transaction.Write(kv.Set(fmt.Append(nil, keys[index%len(keys)], index), value))
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		byteCount := cluster.SetRoundTrips(longRoundTrips)
		time.Sleep(2 * wire.FlushInterval)
		for _, step := range []struct {
			replicaCounts     []int
			expectedCopyCount float64
		}{{[]int{2, 2, 2}, 0}, {[]int{3, 3, 0}, 0}, {[]int{2, 2, 3}, 1}} {
			byteCount.Store(0)
			cluster.SetRegions(wire.RegionsRequest{Regions: storetest.ListRegions(step.replicaCounts...)})
			waitUntilSettled(t, cluster)
			copyCount := float64(byteCount.Load()) / (rowCount * rowBytes)
			t.Logf("%v: the data crossed between regions %.2f times", step.replicaCounts, copyCount)
			if math.Round(copyCount) != step.expectedCopyCount {
				t.Errorf("expected %v times", step.expectedCopyCount)
			}
		}
	})
}
