package hotkey

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// maxGroupWeight bounds the serial work, and so the duration, of one group.
	maxGroupWeight = 4096
	// maxLaneWeight bounds a call's wait to a few groups.
	maxLaneWeight = 3 * maxGroupWeight
	// groupsPerHold is how many groups a lane runs after a call that needed one.
	groupsPerHold = 16
)

var errLaneFull = fmt.Errorf("%w: the write queue of a contended item is full", kv.ErrOverloaded)

// Call is a write that can be part of a group.
type Call interface {
	// IsDone reports whether the call can leave its lane.
	IsDone() bool
	// GetWeight returns the number of items that the call touches.
	GetWeight() int
	// IsForwarded reports whether another node enforces the client's deadline.
	IsForwarded() bool
}

// Lanes runs at most one group of calls at a time in each lane. It starts no
// goroutine: the oldest call of a lane is its leader, and runs the groups until
// it is done itself.
type Lanes[C Call] struct {
	runGroup func(ctx context.Context, laneID uint64, calls []C)
	mutex    sync.Mutex
	lanes    map[uint64]*lane[C] // Only lanes that have calls.
}

type lane[C Call] struct {
	// members is in arrival order. members[0] is the leader, and
	// members[:runningCount] are in the running group.
	members        []*member[C]
	runningCount   int
	weight         int
	pausedUntil    time.Time
	heldGroupCount int
	lastShapeID    uint64
}

type member[C Call] struct {
	ctx  context.Context
	call C
	// signal receives true if the member becomes the leader, or false if the
	// leader has removed it. It is nil for a member that starts as the leader.
	signal chan bool
}

// NewLanes returns empty lanes. runGroup makes one attempt for calls, under the
// context of one of them; those that are not done afterwards are in the next group.
func NewLanes[C Call](runGroup func(ctx context.Context, laneID uint64, calls []C)) *Lanes[C] {
	return &Lanes[C]{runGroup: runGroup, lanes: map[uint64]*lane[C]{}}
}

// Execute returns when call is done, or with an error when the lane is full or
// ctx has ended. No group refers to call afterwards. wasQueued is true if the
// lane was busy.
func (l *Lanes[C]) Execute(ctx context.Context, laneID uint64, call C) (wasQueued bool, err error) {
	self := &member[C]{ctx: ctx, call: call}
	queue := l.addMember(laneID, self)
	if queue == nil {
		return true, errLaneFull
	}
	wasQueued = self.signal != nil
	for isLeader := !wasQueued || l.awaitLeadership(queue, self); isLeader; isLeader = l.finishGroup(laneID, queue) {
		if ctx.Err() == nil {
			groupContext, calls := l.startGroup(queue)
			l.runGroup(groupContext, laneID, calls)
		}
	}
	if call.IsDone() {
		return wasQueued, nil
	}
	return wasQueued, ctx.Err()
}

// CountCalls returns the number of calls in all lanes.
func (l *Lanes[C]) CountCalls() (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, queue := range l.lanes {
		count += len(queue.members)
	}
	return count
}

// Pause asks a busy lane to start no group for duration.
func (l *Lanes[C]) Pause(laneID uint64, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if queue := l.lanes[laneID]; queue != nil {
		queue.pausedUntil = time.Now().Add(duration)
	}
}

// GetRemainingPause returns how long runGroup should wait before it starts.
func (l *Lanes[C]) GetRemainingPause(laneID uint64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if queue := l.lanes[laneID]; queue != nil && !queue.pausedUntil.IsZero() {
		return max(0, time.Until(queue.pausedUntil))
	}
	return 0
}

// ContinueGrouping reports whether a lane's calls would conflict outside it, as far
// as its last groupsPerHold groups show. Only runGroup may call it. shapeID is 0 if
// that group's calls would, and otherwise equal for groups that would not conflict.
func (l *Lanes[C]) ContinueGrouping(laneID, shapeID uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.lanes[laneID]
	if shapeID == 0 || (queue.lastShapeID != 0 && shapeID != queue.lastShapeID) {
		queue.heldGroupCount = groupsPerHold
	} else if queue.heldGroupCount > 0 {
		queue.heldGroupCount--
	}
	queue.lastShapeID = shapeID
	return queue.heldGroupCount > 0
}

// addMember returns the lane that self has joined, or nil if it is full.
func (l *Lanes[C]) addMember(laneID uint64, self *member[C]) *lane[C] {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.lanes[laneID]
	switch {
	case queue == nil:
		queue = &lane[C]{}
		l.lanes[laneID] = queue
	case queue.weight >= maxLaneWeight:
		return nil
	default:
		self.signal = make(chan bool, 1)
	}
	queue.members = append(queue.members, self)
	queue.weight += self.call.GetWeight()
	return queue
}

// awaitLeadership returns true when self leads the lane, or false when it has left it.
func (l *Lanes[C]) awaitLeadership(queue *lane[C], self *member[C]) bool {
	select {
	case isLeader := <-self.signal:
		return isLeader
	case <-self.ctx.Done():
	}
	l.mutex.Lock()
	// The leader, a running member and a removed one all get a signal.
	if i := slices.Index(queue.members, self); i >= max(1, queue.runningCount) {
		queue.members = slices.Delete(queue.members, i, i+1)
		queue.weight -= self.call.GetWeight()
		self.signal <- false
	}
	l.mutex.Unlock()
	return <-self.signal
}

// startGroup returns the next group, and its leader's context. No member can
// leave a running group, so a local member's earlier deadline takes precedence.
func (l *Lanes[C]) startGroup(queue *lane[C]) (context.Context, []C) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	calls := make([]C, 0, len(queue.members))
	for weight := 0; len(calls) < len(queue.members) && weight < maxGroupWeight; {
		call := queue.members[len(calls)].call
		calls, weight = append(calls, call), weight+call.GetWeight()
	}
	queue.runningCount = len(calls)
	earliest := queue.members[0].ctx
	for _, running := range queue.members[1:len(calls)] {
		if !running.call.IsForwarded() && hasEarlierDeadline(running.ctx, earliest) {
			earliest = running.ctx
		}
	}
	return earliest, calls
}

func hasEarlierDeadline(ctx, other context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	otherDeadline, otherHasDeadline := other.Deadline()
	return hasDeadline && (!otherHasDeadline || deadline.Before(otherDeadline))
}

// finishGroup removes the members that are done or whose context has ended, and
// reports whether the leader remains. If not, the next member takes over.
func (l *Lanes[C]) finishGroup(laneID uint64, queue *lane[C]) (isStillLeader bool) {
	l.mutex.Lock()
	leader, group := queue.members[0], queue.members[:max(1, queue.runningCount)]
	remaining, removed := make([]*member[C], 0, len(queue.members)-1), group[:0]
	for _, candidate := range group {
		if candidate.call.IsDone() || candidate.ctx.Err() != nil {
			removed = append(removed, candidate)
			queue.weight -= candidate.call.GetWeight()
		} else {
			remaining = append(remaining, candidate)
		}
	}
	queue.members, queue.runningCount = append(remaining, queue.members[len(group):]...), 0
	if len(queue.members) == 0 {
		delete(l.lanes, laneID)
	} else if isStillLeader = queue.members[0] == leader; !isStillLeader {
		queue.members[0].signal <- true
	}
	l.mutex.Unlock()
	// The next leader was signaled first, so its group does not wait for these.
	for _, follower := range removed {
		if follower != leader {
			follower.signal <- false
		}
	}
	return isStillLeader
}
