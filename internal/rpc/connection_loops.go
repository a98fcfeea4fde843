package rpc

import (
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

const (
	// Up to minSpreadConnectionCount connections, one loop keeps up, and the wake-ups between threads only add cost.
	minSpreadConnectionCount = 32
	// maxConnectionLoopCount loops can receive more requests than one worker loop can use.
	maxConnectionLoopCount = 6
)

// ConnectionLoops takes the connections of a busy Server off its own loop, with their
// encryption, compression, system calls and handlers. A connection stays on the loop that it got first.
// It also has a worker loop with no connection, for the serial work that the handlers queue.
type ConnectionLoops struct {
	// loops is empty, or has the worker loop and then those for connections.
	loops []*eventloop.Loop
	// A new connection uses one of loops if at least minConnectionCount others are open.
	minConnectionCount       int64
	openCount, assignedCount atomic.Int64
}

// StartConnectionLoops starts a loop for each of coreCount cores but one, up to a limit. Unused loops cost no CPU time.
func StartConnectionLoops(coreCount int) (*ConnectionLoops, error) {
	c := &ConnectionLoops{minConnectionCount: minSpreadConnectionCount}
	for range min(coreCount-1, 1+maxConnectionLoopCount) {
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

// GetBusySeconds returns the time for which the worker loop was not sleeping, and the mean of the other loops.
func (c *ConnectionLoops) GetBusySeconds() (workerSeconds, connectionSeconds float64) {
	for index, loop := range c.loops {
		if seconds := loop.GetStatistics().BusyTime.Seconds(); index == 0 {
			workerSeconds = seconds
		} else {
			connectionSeconds += seconds / float64(len(c.loops)-1)
		}
	}
	return workerSeconds, connectionSeconds
}

// acquireLoop returns the loop for a new connection, which may be serverLoop. releaseLoop must follow.
func (c *ConnectionLoops) acquireLoop(serverLoop *eventloop.Loop) *eventloop.Loop {
	if c.openCount.Add(1) <= c.minConnectionCount || len(c.loops) <= 1 {
		return serverLoop
	}
	// Rotation spreads the nodes that start together, and so have the same role and load.
	return c.loops[1+c.assignedCount.Add(1)%int64(len(c.loops)-1)]
}

func (c *ConnectionLoops) releaseLoop() { c.openCount.Add(-1) }

// GetWorkerLoop returns the loop on which the work that handlers queue should run now.
// That is the Server's own loop unless it has many connections.
func (s *Server) GetWorkerLoop() *eventloop.Loop {
	if c := s.connectionLoops; len(c.loops) > 0 && c.openCount.Load() > c.minConnectionCount {
		return c.loops[0]
	}
	return s.loop
}

// ListWorkerLoops returns the possible results of GetWorkerLoop.
func (s *Server) ListWorkerLoops() []*eventloop.Loop {
	loops := s.connectionLoops.loops
	return append([]*eventloop.Loop{s.loop}, loops[:min(1, len(loops))]...)
}
