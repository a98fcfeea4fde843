package rpc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/eventloop"
)

const (
	balanceInterval = 250 * time.Millisecond
	// Each loop in use costs its own wake-ups. So one is added only above maxBusyShare, where queues begin
	// to grow, and is removed if the others would stay below minBusyShare.
	maxBusyShare = 0.65
	minBusyShare = 0.5
	// Links move between the same loops only if that takes the busiest one below this share of its bytes.
	maxRebalancedShare = 0.8
)

// loopLoad describes one balanceInterval.
type loopLoad struct {
	// activeCount of the loopCount balanced loops had the movable links. With 0, the Server's own loop had them.
	activeCount, loopCount int
	// balancedShare is the sum of the busy shares of the balanced loops.
	serverShare, balancedShare float64
}

// chooseActiveCount returns the count of balanced loops for the next interval.
func chooseActiveCount(load loopLoad) int {
	count := load.activeCount
	switch {
	case count == 0 && load.serverShare > maxBusyShare:
		return 1
	case count == 1 && load.serverShare+load.balancedShare < minBusyShare:
		return 0
	case count > 0 && load.balancedShare > maxBusyShare*float64(count):
		return min(count+1, load.loopCount)
	case count > 1 && load.balancedShare < minBusyShare*float64(count-1):
		return count - 1
	}
	return count
}

// loopBalancer moves a Server's movable links between loops. Its zero value is ready.
type loopBalancer struct {
	mu    sync.Mutex
	links []balancedLink
}

type balancedLink struct {
	*link
	// recentBytes, which stands for the link's work, is the growth of totalBytes in the last interval.
	totalBytes, recentBytes int64
}

// addLink moves added to one of initialLoops in rotation, unless that is empty.
func (b *loopBalancer) addLink(added *link, initialLoops []*eventloop.Loop) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.links = append(b.links, balancedLink{link: added})
	if len(initialLoops) > 0 {
		added.moveToLoop(initialLoops[len(b.links)%len(initialLoops)])
	}
}

func (b *loopBalancer) removeLink(removed *link) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.links = slices.DeleteFunc(b.links, func(l balancedLink) bool { return l.link == removed })
}

// run returns when ctx ends. loops has the Server's own loop, and then the balanced ones.
func (b *loopBalancer) run(ctx context.Context, loops []*eventloop.Loop, chooseCount func(loopLoad) int) {
	busyTimes, sampleTime, activeCount := make([]time.Duration, len(loops)), time.Now(), 0
	for wait.Sleep(ctx, balanceInterval) {
		load, elapsed := loopLoad{activeCount: activeCount, loopCount: len(loops) - 1}, time.Since(sampleTime)
		for index, loop := range loops {
			busyTime := loop.GetStatistics().BusyTime
			if share := float64(busyTime-busyTimes[index]) / float64(elapsed); index == 0 {
				load.serverShare = share
			} else {
				load.balancedShare += share
			}
			busyTimes[index] = busyTime
		}
		sampleTime, activeCount = sampleTime.Add(elapsed), chooseCount(load)
		b.assignLinks(loops[min(activeCount, 1) : activeCount+1])
	}
}

// assignLinks spreads the links over loops, unless they are spread nearly as well already.
func (b *loopBalancer) assignLinks(loops []*eventloop.Loop) {
	b.mu.Lock()
	defer b.mu.Unlock()
	currentBytes, hasStrayLink := make([]int64, len(loops)), false
	for i := range b.links {
		l := &b.links[i]
		l.recentBytes = l.input.byteCount.Load() + l.sentByteCount.Load() - l.totalBytes
		l.totalBytes += l.recentBytes
		if index := slices.Index(loops, l.getLoop()); index >= 0 {
			currentBytes[index] += l.recentBytes
		} else {
			hasStrayLink = true
		}
	}
	slices.SortStableFunc(b.links, func(x, y balancedLink) int { return cmp.Compare(y.recentBytes, x.recentBytes) })
	plannedBytes, targets := make([]int64, len(loops)), make([]*eventloop.Loop, len(b.links))
	for i, l := range b.links {
		index := slices.Index(plannedBytes, slices.Min(plannedBytes))
		plannedBytes[index] += max(l.recentBytes, 1) // Idle links spread too.
		targets[i] = loops[index]
	}
	if hasStrayLink || float64(slices.Max(plannedBytes)) < maxRebalancedShare*float64(slices.Max(currentBytes)) {
		for i, l := range b.links {
			l.moveToLoop(targets[i])
		}
	}
}
