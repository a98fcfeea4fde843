package rpc

import (
	"slices"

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
// encryption, compression, system calls and handlers. Unused loops cost no CPU time.
type ConnectionLoops struct {
	// balanced has the loops for connections. They are used while the Server's own loop would be too busy.
	balanced          []*eventloop.Loop
	chooseActiveCount func(loopLoad) int
	// worker has no connection, and may be nil. Server.SetSpread uses it above minSpreadCount connections.
	worker         *eventloop.Loop
	minSpreadCount int64
}

// StartConnectionLoops starts a loop for each of coreCount cores but one, up to a limit. The first is a worker loop.
func StartConnectionLoops(coreCount int) (*ConnectionLoops, error) {
	loops, err := startLoops(min(coreCount-1, 1+maxConnectionLoopCount))
	c := &ConnectionLoops{chooseActiveCount: chooseActiveCount, minSpreadCount: minSpreadConnectionCount}
	if len(loops) > 0 {
		c.worker, c.balanced = loops[0], loops[1:]
	}
	return c, err
}

// StartBalancedLoops starts no worker loop. It leaves one of coreCount cores to the Server's own loop,
// and a quarter to background work.
func StartBalancedLoops(coreCount int) (*ConnectionLoops, error) {
	loops, err := startLoops(min(coreCount*3/4-1, maxBalancedLoopCount))
	return &ConnectionLoops{balanced: loops, chooseActiveCount: chooseActiveCount}, err
}

func startLoops(count int) (loops []*eventloop.Loop, err error) {
	for range count {
		loop, err := eventloop.New()
		if err != nil {
			(&ConnectionLoops{balanced: loops}).Close()
			return nil, err
		}
		loops = append(loops, loop)
	}
	return loops, nil
}

// StartPortableBalancedLoops is StartBalancedLoops for a synctest bubble, in which no loop is ever
// busy. So the count of the loops in use cycles from 0 to loopCount, and connections keep moving.
func StartPortableBalancedLoops(loopCount int) *ConnectionLoops {
	c := &ConnectionLoops{chooseActiveCount: func(load loopLoad) int { return (load.activeCount + 1) % (loopCount + 1) }}
	for range loopCount {
		c.balanced = append(c.balanced, eventloop.NewPortable())
	}
	return c
}

// StartPortableConnectionLoops is StartPortableBalancedLoops with a worker loop, for any minSpreadCount.
func StartPortableConnectionLoops(loopCount, minSpreadCount int) *ConnectionLoops {
	c := StartPortableBalancedLoops(loopCount - 1)
	c.worker, c.minSpreadCount = eventloop.NewPortable(), int64(minSpreadCount)
	return c
}

// ListLoops returns all loops of c.
func (c *ConnectionLoops) ListLoops() []*eventloop.Loop {
	return slices.Concat(c.listWorkers(), c.balanced)
}

func (c *ConnectionLoops) listWorkers() []*eventloop.Loop {
	if c.worker == nil {
		return nil
	}
	return []*eventloop.Loop{c.worker}
}

// Close must follow that of the Server.
func (c *ConnectionLoops) Close() {
	for _, loop := range c.ListLoops() {
		loop.Close()
	}
}

// GetBusySeconds returns the time for which the worker loop was not sleeping, and the mean of the other loops.
func (c *ConnectionLoops) GetBusySeconds() (workerSeconds, connectionSeconds float64) {
	return eventloop.SumBusySeconds(c.listWorkers()), eventloop.SumBusySeconds(c.balanced) / float64(max(len(c.balanced), 1))
}

// ListBalancedLoops returns the balanced loops of s, on which a role may also run its own jobs.
func (s *Server) ListBalancedLoops() []*eventloop.Loop { return s.connectionLoops.balanced }

// SetSpread tells s whether to expect a load that follows its count of connections. With a worker loop and many
// connections it then uses all loops at once, whereas the measured load adds one in each balanceInterval.
func (s *Server) SetSpread(isRequested bool) {
	s.isSpreadRequested.Store(isRequested)
	if loops := s.listSpreadLoops(); len(loops) > 0 {
		s.balancer.assignLinks(loops)
	}
}

func (s *Server) isSpread() bool {
	c := s.connectionLoops
	return c.worker != nil && s.isSpreadRequested.Load() && s.connectionCount.Load() > c.minSpreadCount
}

// listSpreadLoops returns the balanced loops if s is spread, or else nil.
func (s *Server) listSpreadLoops() []*eventloop.Loop {
	if !s.isSpread() {
		return nil
	}
	return s.connectionLoops.balanced
}

func (s *Server) chooseActiveCount(load loopLoad) int {
	if s.isSpread() {
		return load.loopCount
	}
	return s.connectionLoops.chooseActiveCount(load)
}

// GetWorkerLoop returns the loop on which the work that handlers queue should run now.
// That is the Server's own loop unless SetSpread is in effect.
func (s *Server) GetWorkerLoop() *eventloop.Loop {
	if s.isSpread() {
		return s.connectionLoops.worker
	}
	return s.loop
}

// ListHandlerLoops returns the possible results of Reply.GetLoop, with the Server's own loop first.
func (s *Server) ListHandlerLoops() []*eventloop.Loop {
	return append([]*eventloop.Loop{s.loop}, s.connectionLoops.balanced...)
}

// ListWorkerLoops returns the possible results of GetWorkerLoop.
func (s *Server) ListWorkerLoops() []*eventloop.Loop {
	return append([]*eventloop.Loop{s.loop}, s.connectionLoops.listWorkers()...)
}
