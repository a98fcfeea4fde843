package rpc

import (
	"slices"
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

const (
	// Up to minSpreadConnectionCount connections, one loop keeps up, and the wake-ups between threads only add cost.
	minSpreadConnectionCount = 32
	// maxConnectionLoopCount loops can receive more requests than one worker loop can use.
	maxConnectionLoopCount = 6
	// maxBalancedLoopCount loops serve more reads than accompany the writes that one applier can take.
	maxBalancedLoopCount = 8
)

// ConnectionLoops takes the connections of a busy Server off its own loop, with their
// encryption, compression, system calls and handlers. It has one of two kinds of loops.
//
// Those of StartConnectionLoops are assigned by the count of connections, each of which stays on its first loop.
// They include a worker loop with no connection, for the serial work that the handlers queue.
// Those of StartBalancedLoops are used only while the Server's own loop would be too busy.
type ConnectionLoops struct {
	// loops is empty, or has the worker loop and then those for connections.
	loops []*eventloop.Loop
	// A new connection uses one of loops if at least minConnectionCount others are open.
	minConnectionCount       int64
	openCount, assignedCount atomic.Int64

	balanced          []*eventloop.Loop
	chooseActiveCount func(loopLoad) int
}

// StartConnectionLoops starts a loop for each of coreCount cores but one, up to a limit. Unused loops cost no CPU time.
func StartConnectionLoops(coreCount int) (*ConnectionLoops, error) {
	loops, err := startLoops(min(coreCount-1, 1+maxConnectionLoopCount))
	return &ConnectionLoops{loops: loops, minConnectionCount: minSpreadConnectionCount}, err
}

// StartBalancedLoops leaves one of coreCount cores to the Server's own loop, and a quarter to background work.
func StartBalancedLoops(coreCount int) (*ConnectionLoops, error) {
	loops, err := startLoops(min(coreCount*3/4-1, maxBalancedLoopCount))
	return &ConnectionLoops{balanced: loops, chooseActiveCount: chooseActiveCount}, err
}

func startLoops(count int) (loops []*eventloop.Loop, err error) {
	for range count {
		loop, err := eventloop.New()
		if err != nil {
			(&ConnectionLoops{loops: loops}).Close()
			return nil, err
		}
		loops = append(loops, loop)
	}
	return loops, nil
}

// StartPortableBalancedLoops is StartBalancedLoops for a synctest bubble, in which no loop is ever
// busy. So the count of the loops in use cycles from 0 to loopCount, and connections keep moving.
func StartPortableBalancedLoops(loopCount int) *ConnectionLoops {
	return &ConnectionLoops{
		balanced:          StartPortableConnectionLoops(loopCount, 0).loops,
		chooseActiveCount: func(load loopLoad) int { return (load.activeCount + 1) % (loopCount + 1) },
	}
}

// ListBalancedLoops returns the loops of StartBalancedLoops.
func (c *ConnectionLoops) ListBalancedLoops() []*eventloop.Loop { return c.balanced }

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
	for _, loop := range slices.Concat(c.loops, c.balanced) {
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

// ListBalancedLoops returns the balanced loops of s, on which a role may also run its own jobs.
func (s *Server) ListBalancedLoops() []*eventloop.Loop { return s.connectionLoops.balanced }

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

// ListHandlerLoops returns the possible results of Reply.GetLoop, with the Server's own loop first.
func (s *Server) ListHandlerLoops() []*eventloop.Loop {
	return slices.Concat([]*eventloop.Loop{s.loop}, s.connectionLoops.balanced, s.connectionLoops.loops)
}

// ListWorkerLoops returns the possible results of GetWorkerLoop.
func (s *Server) ListWorkerLoops() []*eventloop.Loop {
	loops := s.connectionLoops.loops
	return append([]*eventloop.Loop{s.loop}, loops[:min(1, len(loops))]...)
}
