package storetest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// GetRegion returns the name of the region with index.
func GetRegion(index int) string { return fmt.Sprintf("region-%d", index) }

// ListRegions returns the region with each index of replicaCounts.
func ListRegions(replicaCounts ...int) (regions []wire.Region) {
	for index, count := range replicaCounts {
		regions = append(regions, wire.Region{Name: GetRegion(index), ReplicaCount: count})
	}
	return regions
}

// NameRegions returns regions that keep their counts of replicas.
func NameRegions(names ...string) (regions []wire.Region) {
	for _, name := range names {
		regions = append(regions, wire.Region{Name: name, ReplicaCount: wire.KeepReplicaCount})
	}
	return regions
}

// SetRegions repeats request while it is refused, as it is until the nodes of a new region have started.
func (c *Cluster) SetRegions(request wire.RegionsRequest) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	for {
		_, err := locator.CallLeader(ctx, c.Admin.Locator, wire.SetRegions, request)
		if err == nil {
			return
		}
		if !wait.Sleep(ctx, time.Second) {
			c.t.Fatalf("setting the regions %v: %v", request.Regions, err)
		}
	}
}

// ChooseZone returns the zone of the machine at index. With regions, it has the form region/zone.
func (c *Cluster) ChooseZone(index int) string {
	if regionCount := c.options.RegionCount; regionCount > 0 {
		return GetRegion(index%regionCount) + "/" + GetZone(index/regionCount)
	}
	return GetZone(index)
}

// GetLocation returns the location of a zone that is named as by ChooseZone.
func (c *Cluster) GetLocation(zone string) wire.Location {
	if region, _, hasRegion := strings.Cut(zone, "/"); hasRegion {
		return wire.Location{Region: region, Zone: zone}
	}
	return wire.Location{Zone: zone}
}

// PlaceHost puts host into the region of zone. CreateMachine and Connect call it.
// A region with an index from 3 on has the round trips of the one with that index modulo 3.
func (c *Cluster) PlaceHost(host, zone string) {
	var index int
	if _, err := fmt.Sscanf(zone, "region-%d/", &index); err == nil {
		c.regionsByHost.Store(host, index%len(RoundTrips{}))
	}
}

// RoundTrips holds the round trips between the regions 0 and 1, 0 and 2, and 1 and 2.
type RoundTrips [3]time.Duration

// Get returns the round trip between two different regions.
func (r RoundTrips) Get(first, second int) time.Duration { return r[first+second-1] }

// SetRoundTrips delays the traffic between three regions, and returns a counter of its payload bytes.
// A host in no region is near to all.
func (c *Cluster) SetRoundTrips(roundTrips RoundTrips) *atomic.Int64 {
	const minLatency, maxJitter = 250 * time.Microsecond, 200 * time.Microsecond
	byteCount, random := new(atomic.Int64), rand.New(rand.NewPCG(c.options.Seed, 2))
	c.Network.SetLatencyModel(func(packet simnet.Packet) time.Duration {
		jitter := time.Duration(random.Int64N(int64(maxJitter)))
		source, _ := c.regionsByHost.Load(packet.Source)
		destination, _ := c.regionsByHost.Load(packet.Destination)
		if source == nil || destination == nil || source == destination {
			return minLatency + jitter
		}
		byteCount.Add(int64(packet.ByteCount))
		return (roundTrips.Get(source.(int), destination.(int))-maxJitter)/2 + jitter
	})
	return byteCount
}
