package rpc

import (
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

const (
	// Up to minSpreadConnectionCount connections, one loop keeps up, and the wake-ups between threads only add cost.
	minSpreadConnectionCount = 32
	// maxConnectionLoopCount loops can receive more requests than a Server's own loop can use.
	maxConnectionLoopCount = 6
)

// ConnectionLoops takes the connections of a busy Server off its own loop, with their
// encryption, compression, system calls and handlers. A connection stays on the loop that it got first.
type ConnectionLoops struct {
	loops []*eventloop.Loop
	// A new connection uses one of loops if at least minConnectionCount others are open.
	minConnectionCount       int64
	openCount, assignedCount atomic.Int64
}

// StartConnectionLoops starts a loop for each of coreCount cores but one, up to a limit. Unused loops cost no CPU time.
func StartConnectionLoops(coreCount int) (*ConnectionLoops, error) {
	c := &ConnectionLoops{minConnectionCount: minSpreadConnectionCount}
	for range min(coreCount-1, maxConnectionLoopCount) {
		loop, err := eventloop.New()
		if err != nil {
			c.Close()
			return nil, err
		}
		c.loops = append(c.loops, loop)
	}
	return c, nil
}

// StartPortableConnectionLoops is StartConnectionLoops for a synctest bubble, with any threshold.
func StartPortableConnectionLoops(loopCount, minConnectionCount int) *ConnectionLoops {
	c := &ConnectionLoops{minConnectionCount: int64(minConnectionCount)}
	for range loopCount {
		c.loops = append(c.loops, eventloop.NewPortable())
	}
	return c
}

// Close must follow that of the Server.
func (c *ConnectionLoops) Close() {
	for _, loop := range c.loops {
		loop.Close()
	}
}

// GetBusySeconds returns the mean time for which the loops were not sleeping.
func (c *ConnectionLoops) GetBusySeconds() (seconds float64) {
	for _, loop := range c.loops {
		seconds += loop.GetStatistics().BusyTime.Seconds() / float64(len(c.loops))
	}
	return seconds
}

// acquireLoop returns the loop for a new connection, which may be serverLoop. releaseLoop must follow.
func (c *ConnectionLoops) acquireLoop(serverLoop *eventloop.Loop) *eventloop.Loop {
	if c.openCount.Add(1) <= c.minConnectionCount || len(c.loops) == 0 {
		return serverLoop
	}
	// Rotation spreads the nodes that start together, and so have the same role and load.
	return c.loops[c.assignedCount.Add(1)%int64(len(c.loops))]
}

func (c *ConnectionLoops) releaseLoop() { c.openCount.Add(-1) }
