package wallclock

import (
	"fmt"
	"maps"
	"strconv"
	"testing"
	"time"
)

const (
	pollInterval = 100 * time.Millisecond
	// tolerance is less than the disorder that a stream's search by time allows.
	tolerance = 2 * time.Second
)

// simulatedCluster runs clients against one store. Store time advances only while one of them polls.
type simulatedCluster struct {
	t             *testing.T
	now           time.Time
	storeTime     time.Duration
	samples       map[string]Sample
	publishedTime *Sample
	clients       []*simulatedClient
}

type simulatedClient struct {
	name            string
	clockOffset     time.Duration
	monotonicOffset time.Duration
	isStopped       bool
	view            *View
	lastPublishTime time.Time
	readyPollCount  int
}

// newCluster runs one client for each of clockOffsets. They start 5 s apart.
func newCluster(t *testing.T, clockOffsets ...time.Duration) *simulatedCluster {
	c := &simulatedCluster{t: t, now: time.Unix(1_800_000_000, 0), samples: map[string]Sample{}}
	for _, clockOffset := range clockOffsets {
		c.startClient(clockOffset)
		c.advanceTime(5*time.Second, nil)
	}
	return c
}

func (c *simulatedCluster) startClient(clockOffset time.Duration) *simulatedClient {
	client := &simulatedClient{name: strconv.Itoa(len(c.clients)), clockOffset: clockOffset}
	c.clients = append(c.clients, client)
	return client
}

// advanceTime polls with every running client, and passes each ready one to check, which may be nil.
func (c *simulatedCluster) advanceTime(duration time.Duration, check func(*simulatedClient)) {
	for range duration / pollInterval {
		c.now, c.storeTime = c.now.Add(pollInterval), c.storeTime+pollInterval
		for _, client := range c.clients {
			if client.isStopped {
				continue
			}
			if check != nil && client.view != nil && client.view.IsReady {
				check(client)
				client.readyPollCount++
			}
			c.pollSamples(client)
		}
	}
}

func (c *simulatedCluster) pollSamples(client *simulatedClient) {
	samples, monotonicTime := maps.Clone(c.samples), c.now.Add(client.monotonicOffset)
	delete(samples, client.name)
	client.view = NewView(client.view, Poll{
		StartTime: monotonicTime, EndTime: monotonicTime, StoreTime: c.storeTime,
		LocalTime: c.now.Add(client.clockOffset), Samples: samples, PublishedTime: c.publishedTime,
	})
	if c.now.Sub(client.lastPublishTime) < PublishInterval {
		return
	}
	local, current := client.view.GetSamples()
	c.samples[client.name], client.lastPublishTime = local, c.now
	if client.view.IsComplete {
		c.publishedTime = &current
	}
	for _, key := range client.view.ExpiredKeys {
		delete(c.samples, key)
	}
}

// requireCorrectTime fails if, at any poll in duration, a running client's current time differs
// from real time or its lower bound is ahead of it, or if a client is never ready.
func (c *simulatedCluster) requireCorrectTime(duration time.Duration) {
	c.t.Helper()
	c.advanceTime(duration, func(client *simulatedClient) {
		lowerBound, lag := client.view.GetWallTime(c.now.Add(client.monotonicOffset), c.storeTime)
		if offset := lowerBound.Add(lag).Sub(c.now); offset.Abs() > tolerance || lag < 0 || lowerBound.After(c.now) {
			c.t.Fatalf("at store time %v, client %s has offset %v and lag %v", c.storeTime, client.name, offset, lag)
		}
	})
	for _, client := range c.clients {
		if !client.isStopped && client.readyPollCount == 0 {
			c.t.Fatalf("client %s is not ready after %v", client.name, duration)
		}
	}
}

func TestClientsAgreeAfterOutageAndReplacement(t *testing.T) {
	for machineCount := 1; machineCount <= 5; machineCount++ {
		for survivorCount := range machineCount + 1 {
			for _, outage := range []time.Duration{0, 4 * time.Second, 40 * time.Second, 16 * time.Minute} {
				t.Run(fmt.Sprintf("%d of %d survive %v", survivorCount, machineCount, outage), func(t *testing.T) {
					c := newCluster(t, make([]time.Duration, machineCount)...)
					for _, client := range c.clients[survivorCount:] {
						// The survivors first see this sample after the outage.
						c.samples[client.name] = Sample{c.now, c.storeTime}
						client.isStopped = true
						c.startClient(0)
					}
					c.now = c.now.Add(outage)
					c.requireCorrectTime(20 * time.Second)
				})
			}
		}
	}
}

func TestOneWrongClockOfTwoIsIgnored(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Hour, -20 * time.Second, 20 * time.Second, time.Hour} {
		for name, injectFault := range map[string]func(*simulatedCluster){
			"first clock jumps":  func(c *simulatedCluster) { c.clients[0].clockOffset = clockOffset },
			"second clock jumps": func(c *simulatedCluster) { c.clients[1].clockOffset = clockOffset },
			"machine joins": func(c *simulatedCluster) {
				c.clients[1].isStopped = true
				c.requireCorrectTime(time.Minute)
				c.startClient(clockOffset)
			},
			"third machine stops": func(c *simulatedCluster) {
				c.startClient(clockOffset)
				c.requireCorrectTime(time.Minute)
				c.clients[0].isStopped = true
			},
		} {
			t.Run(fmt.Sprint(name, clockOffset), func(t *testing.T) {
				c := newCluster(t, 0, 0)
				injectFault(c)
				c.requireCorrectTime(maxSampleAge + time.Minute)
				for _, client := range c.clients {
					client.view = nil // The process restarts.
					c.requireCorrectTime(5 * time.Second)
				}
			})
		}
	}
}

// The frozen machine may hold a request whose token's record has expired.
func TestFrozenMachineDoesNotSetBackCurrentTime(t *testing.T) {
	const freezeDuration = time.Hour
	c := newCluster(t, 0, 0)
	frozen := c.clients[0]
	frozen.isStopped = true
	c.requireCorrectTime(freezeDuration)
	frozen.isStopped, frozen.clockOffset, frozen.monotonicOffset = false, -freezeDuration, -freezeDuration
	c.requireCorrectTime(time.Minute)
}

func TestLaterOfTwoClocksAppliesWithoutPublishedTime(t *testing.T) {
	c := newCluster(t, 0, -time.Hour)
	c.publishedTime = nil // 0.2.0 published none.
	c.requireCorrectTime(time.Minute)
}

func TestCorrectedClockAppliesAgain(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Hour, time.Hour} {
		c := newCluster(t, clockOffset, 0)
		c.clients[0].clockOffset = 0
		c.advanceTime(2*PublishInterval, nil)
		c.requireCorrectTime(time.Minute)
	}
}

func TestNewClientIsReadyAtOnceIfClocksAgree(t *testing.T) {
	c := newCluster(t, 0, 0)
	client := c.startClient(0)
	c.advanceTime(pollInterval, nil)
	if !client.view.IsReady {
		t.Error("the client is not ready after its first poll")
	}
}

func TestStoppedMachinesOnlyDelayWallTime(t *testing.T) {
	const storeTime = time.Minute
	for _, test := range []struct {
		localSeconds                int64
		liveSeconds, stoppedSeconds []int64
		expected, expectedLag       int64
	}{
		{900, nil, []int64{100}, 100, 800},
		{100, []int64{900}, []int64{900, 900}, 100, 800},
		{100, []int64{101, 900}, []int64{900, 900}, 101, 0},
		{100, []int64{101, 102}, []int64{1, 1, 1}, 101, 0},
	} {
		poll := Poll{StoreTime: storeTime, LocalTime: time.Unix(test.localSeconds, 0), Samples: map[string]Sample{}}
		for _, second := range test.liveSeconds {
			poll.Samples[strconv.Itoa(len(poll.Samples))] = Sample{time.Unix(second, 0), storeTime}
		}
		for _, second := range test.stoppedSeconds {
			poll.Samples[strconv.Itoa(len(poll.Samples))] = Sample{time.Unix(second, 0).Add(maxStoreTimeGain - storeTime), 0}
		}
		if actual, lag := NewView(nil, poll).GetWallTime(poll.EndTime, storeTime); actual.Unix() != test.expected || int64(lag.Seconds()) != test.expectedLag {
			t.Errorf("GetWallTime returned %v and %v for %+v", actual, lag, test)
		}
	}
}

func TestRestartBesideSlowClockKeepsCurrentTime(t *testing.T) {
	for _, clockOffset := range []time.Duration{-8 * time.Second, -time.Minute, -time.Hour} {
		for _, downtime := range []time.Duration{15 * time.Second, maxSampleAge - time.Minute} {
			t.Run(fmt.Sprint(clockOffset, " ", downtime), func(t *testing.T) {
				c := newCluster(t, 0, clockOffset)
				correct := c.clients[0]
				correct.isStopped, correct.view = true, nil
				c.requireCorrectTime(downtime)
				correct.isStopped = false
				c.requireCorrectTime(time.Minute)
			})
		}
	}
}

func TestCurrentTimeConvergesAfterFastClockStops(t *testing.T) {
	for _, clockOffset := range []time.Duration{time.Minute, time.Hour} {
		c := newCluster(t, clockOffset, 0)
		c.clients[0].isStopped = true
		c.advanceTime(maxSampleAge+2*time.Minute+5*time.Second, nil)
		c.requireCorrectTime(time.Minute)

		// Two clocks end the wait for the stopped machine.
		c = newCluster(t, clockOffset, 0)
		c.clients[0].isStopped = true
		c.advanceTime(time.Minute, nil)
		c.startClient(0)
		c.advanceTime(2*time.Minute+5*time.Second, nil)
		c.requireCorrectTime(time.Minute)
	}
}

func TestOutageDoesNotSelectSlowClock(t *testing.T) {
	for _, clockOffset := range []time.Duration{-8 * time.Second, -time.Minute, -time.Hour} {
		c := newCluster(t, 0, clockOffset)
		c.now = c.now.Add(2 * time.Hour)
		c.requireCorrectTime(time.Minute)
	}
}

// A client can commit one more sample after the data is cleared, which restarts store time.
func TestSamplesFromBeforeClearAreDiscarded(t *testing.T) {
	c := newCluster(t, -time.Hour)
	c.clients[0].isStopped, c.storeTime = true, 0
	client := c.startClient(0)
	c.requireCorrectTime(2 * PublishInterval)
	if lowerBound, _ := client.view.GetWallTime(c.now, c.storeTime); !lowerBound.Equal(c.now) || len(c.samples) != 1 {
		t.Errorf("the lower bound has offset %v with samples %v, expected 0 and one sample", lowerBound.Sub(c.now), c.samples)
	}
}

func TestSlowMachineThatRestartsInOutageWaitsForNewSamples(t *testing.T) {
	for _, clockOffsets := range [][]time.Duration{{0, -2 * time.Minute}, {0, 0, -2 * time.Minute}} {
		c := newCluster(t, clockOffsets...)
		slow := c.clients[len(c.clients)-1]
		slow.view, c.now = nil, c.now.Add(13*time.Second)
		c.pollSamples(slow) // It is the first to poll after the outage.
		c.requireCorrectTime(20 * time.Second)
	}
}
