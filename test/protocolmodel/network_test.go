package protocolmodel

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

var (
	wireDelay    = flag.Duration("wire-delay", 800*time.Microsecond, "one-way delay of a link, without jitter")
	sendDuration = flag.Duration("send-duration", 90*time.Microsecond, "time that a host's tunnel spends on each peer in its queue; 0 models a network without tunnels")
	meanStall    = flag.Duration("mean-stall", 3*time.Millisecond, "mean duration of a tunnel's stalls")
)

const (
	meanStallInterval = 110 * time.Millisecond
	maxJitter         = 200 * time.Microsecond
)

// network models virtual machines whose packets pass through a tunnel in user
// space. Its defaults reproduce the round trips in journal/network-latency.md.
type network struct {
	mutex        sync.Mutex
	random       *rand.Rand
	tunnels      map[string]*tunnel
	packetCounts map[string]int // by source
}

// tunnel is one thread that takes everything queued as a batch, spends
// sendDuration on each peer in it, and stalls at random.
type tunnel struct {
	batchStart, nextStall time.Time
	batchPeers            []string
}

func newNetwork(seed uint64) *network {
	return &network{random: rand.New(rand.NewPCG(seed, 0)), tunnels: map[string]*tunnel{}, packetCounts: map[string]int{}}
}

func (n *network) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(n.random.ExpFloat64() * float64(mean))
}

// sendPacket returns the time until a packet arrives.
func (n *network) sendPacket(source, destination string) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.packetCounts[source]++
	now := time.Now()
	t := n.tunnels[source]
	if t == nil {
		t = &tunnel{nextStall: now}
		n.tunnels[source] = t
	}
	if now.After(t.batchStart) {
		n.startBatch(t, now)
	}
	if !slices.Contains(t.batchPeers, destination) {
		t.batchPeers = append(t.batchPeers, destination)
	}
	queueing := time.Duration(slices.Index(t.batchPeers, destination)+1) * *sendDuration
	return t.batchStart.Sub(now) + queueing + *wireDelay + time.Duration(n.random.Int64N(int64(maxJitter)))
}

func (n *network) startBatch(t *tunnel, now time.Time) {
	previousEnd := t.batchStart.Add(time.Duration(len(t.batchPeers)) * *sendDuration)
	t.batchStart = now.Add(max(0, previousEnd.Sub(now)))
	t.batchPeers = t.batchPeers[:0]
	for !t.nextStall.After(t.batchStart) {
		stallEnd := t.nextStall.Add(n.drawExponential(*meanStall))
		t.nextStall = stallEnd.Add(n.drawExponential(meanStallInterval))
		if stallEnd.After(t.batchStart) {
			t.batchStart = stallEnd
		}
	}
}

// sendSegment adds TCP's own acknowledgement of every second packet that gets no reply.
func (n *network) sendSegment(packet simnet.Packet) time.Duration {
	latency := n.sendPacket(packet.Source, packet.Destination)
	if packet.UnansweredCount%2 == 0 {
		time.AfterFunc(latency, func() { n.sendPacket(packet.Destination, packet.Source) })
	}
	return latency
}

// takePacketCounts returns the packets that each host has sent since the last call.
func (n *network) takePacketCounts() map[string]int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	counts := maps.Clone(n.packetCounts)
	clear(n.packetCounts)
	return counts
}
