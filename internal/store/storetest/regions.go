package storetest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// GetRegion returns the name of the region with index.
func GetRegion(index int) string { return fmt.Sprintf("region-%d", index) }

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
func (c *Cluster) PlaceHost(host, zone string) {
	for index := range c.options.RegionCount {
		if c.GetLocation(zone).Region == GetRegion(index) {
			c.regionsByHost.Store(host, index)
		}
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
