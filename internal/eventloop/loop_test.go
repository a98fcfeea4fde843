package eventloop

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// runInBubble runs test with a portable loop on a fake clock, and checks the loop's count of stalls.
func runInBubble(t *testing.T, expectedStallCount int64, test func(t *testing.T, l *Loop)) {
	synctest.Test(t, func(t *testing.T) {
		l := NewPortable()
		defer l.Close()
		test(t, l)
		l.Close()
		if actual := l.GetStatistics().StallCount; actual != expectedStallCount {
			t.Errorf("StallCount = %d, expected %d", actual, expectedStallCount)
		}
	})
}

func TestJobsRunByPriorityAndShareARun(t *testing.T) {
	runInBubble(t, 0, func(t *testing.T, l *Loop) {
		var order []Priority
		l.NewJob(PriorityHigh, func() {
			for _, priority := range []Priority{PriorityLow, PriorityFlush, PriorityNormal, PriorityHigh} {
				job := l.NewJob(priority, func() { order = append(order, priority) })
				job.Schedule()
				job.Schedule()
			}
			if length := l.GetLoad().QueueLength; length != 4 {
				t.Errorf("QueueLength = %d, expected 4", length)
			}
		}).Schedule()
		synctest.Wait()
		if expected := []Priority{PriorityHigh, PriorityFlush, PriorityNormal, PriorityLow}; !slices.Equal(order, expected) {
			t.Errorf("order = %v, expected %v", order, expected)
		}
	})
}

func TestTimerIsReplacedAndStopped(t *testing.T) {
	runInBubble(t, 0, func(t *testing.T, l *Loop) {
		startTime, delays := time.Now(), make(chan time.Duration, 8)
		newTimer := func(delay time.Duration) *Job {
			job := l.NewJob(PriorityHigh, func() { delays <- time.Since(startTime) })
			job.ScheduleAfter(delay)
			synctest.Wait()
			return job
		}
		newTimer(time.Second).ScheduleAfter(30 * time.Microsecond)
		newTimer(time.Microsecond).ScheduleAt(startTime.Add(48 * time.Hour))
		newTimer(time.Millisecond).StopTimer()
		for _, expected := range []time.Duration{30 * time.Microsecond, 48 * time.Hour} {
			if actual := <-delays; actual != expected {
				t.Errorf("a timer expired after %v, expected %v", actual, expected)
			}
		}
	})
}

func TestBlockedJobStopsNoOtherAndDoesNotOverlapItself(t *testing.T) {
	runInBubble(t, 1, func(t *testing.T, l *Loop) {
		var runCount atomic.Int32
		release, queueDelay := make(chan struct{}), make(chan time.Duration)
		blocked := l.NewJob(PriorityHigh, func() {
			runCount.Add(1)
			<-release
		})
		blocked.Schedule()
		synctest.Wait()
		blocked.Schedule()
		l.StartTask(PriorityLow, func(task *Task) { queueDelay <- task.GetQueueDelay() })
		if delay := <-queueDelay; delay < stallCheckInterval || delay > 2*stallCheckInterval {
			t.Errorf("the task was queued for %v, expected one or two times %v", delay, stallCheckInterval)
		}
		time.Sleep(time.Second)
		if runCount.Load() != 1 {
			t.Errorf("runCount = %d while the first run is blocked", runCount.Load())
		}
		close(release)
		synctest.Wait()
		if runCount.Load() != 2 {
			t.Errorf("runCount = %d, expected 2", runCount.Load())
		}
	})
}

func TestBusyJobsStarveNoPriorityOrTimer(t *testing.T) {
	forEachPoller(t, func(t *testing.T, l *Loop) {
		var pendingCount atomic.Int32
		pendingCount.Store(int32(priorityCount))
		var pair [2]*Job
		for i := range pair {
			pair[i] = l.NewJob(PriorityHigh, func() {
				if pendingCount.Load() > 0 {
					pair[1-i].Schedule()
				}
			})
		}
		pair[0].Schedule()
		for priority := range priorityCount {
			l.NewJob(priority, func() { pendingCount.Add(-1) }).ScheduleAfter(time.Millisecond)
		}
		l.Close()
		if pendingCount.Load() != 0 {
			t.Errorf("%d jobs did not run", pendingCount.Load())
		}
	})
}

func TestWaitsSuspendTasksAndBlockGoroutines(t *testing.T) {
	runInBubble(t, 0, func(t *testing.T, l *Loop) {
		var event Event
		var finished sync.WaitGroup
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		runWaits := func(ctx context.Context) {
			defer finished.Done()
			check := func(name string, isExpected bool, seconds time.Duration) {
				if elapsed := time.Since(startTime); !isExpected || elapsed != seconds*time.Second {
					t.Errorf("%s: isExpected = %t after %v, expected true after %d s", name, isExpected, elapsed, seconds)
				}
			}
			var mailbox Mailbox[int]
			check("Sleep", Sleep(ctx, time.Second), 1)
			check("Wait", event.Wait(ctx), 2)
			time.AfterFunc(2*time.Second, func() { mailbox.Send(7) })
			_, err := mailbox.Receive(ctx, time.Now().Add(time.Second))
			check("Receive with a deadline", errors.Is(err, ErrTimeout), 3)
			value, err := mailbox.Receive(ctx, time.Time{})
			check("Receive", value == 7 && err == nil, 4)
			check("Wait until the end of ctx", !new(Event).Wait(ctx), 10)
			check("Sleep after the end of ctx", !Sleep(ctx, time.Second), 10)
		}
		finished.Add(3)
		l.Go(ctx, PriorityNormal, runWaits)
		l.Go(ctx, PriorityHigh, runWaits)
		go runWaits(ctx)
		time.AfterFunc(2*time.Second, event.Set)
		finished.Wait()
		if statistics := l.GetStatistics(); statistics.DetachCount != 0 || statistics.JobCount > 60 {
			t.Errorf("statistics = %+v, expected no detachment and no polling of the context", statistics)
		}
	})
}

func TestTaskDetachesBeforeItBlocksOnItsContext(t *testing.T) {
	runInBubble(t, 0, func(t *testing.T, l *Loop) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		l.Go(ctx, PriorityNormal, func(ctx context.Context) { <-ctx.Done() })
		l.Close()
		if count := l.GetStatistics().DetachCount; count != 1 || ctx.Err() == nil {
			t.Errorf("Close returned with DetachCount = %d and ctx.Err() = %v", count, ctx.Err())
		}
	})
}

func TestAnotherGoroutineMayUseTheContextOfATask(t *testing.T) {
	runInBubble(t, 0, func(t *testing.T, l *Loop) {
		l.Go(t.Context(), PriorityNormal, func(ctx context.Context) {
			var event Event
			go func() {
				Detach(ctx)
				Sleep(ctx, time.Second)
				event.Set()
			}()
			if !event.Wait(ctx) || findTask(ctx) == nil {
				t.Error("the task did not wait on the loop")
			}
		})
	})
}

func TestWorkAfterCloseRunsOnGoroutines(t *testing.T) {
	runInBubble(t, 0, func(t *testing.T, l *Loop) {
		l.Close()
		var runCount atomic.Int32
		l.NewJob(PriorityHigh, func() { runCount.Add(1) }).Schedule()
		l.Go(t.Context(), PriorityHigh, func(context.Context) { runCount.Add(1) })
		synctest.Wait()
		if runCount.Load() != 2 {
			t.Errorf("runCount = %d, expected 2", runCount.Load())
		}
	})
}

func TestCancelWakesATaskThatStaysOnTheLoop(t *testing.T) {
	runInBubble(t, 0, func(t *testing.T, l *Loop) {
		l.Go(t.Context(), PriorityNormal, func(ctx context.Context) {
			startTime := time.Now()
			child, cancel := WithCancel(ctx)
			time.AfterFunc(time.Millisecond, cancel)
			Sleep(child, time.Second)
			_, cancelOnLoop := WithCancel(ctx)
			cancelOnLoop()
			if elapsed := time.Since(startTime); elapsed != time.Millisecond || findTask(ctx) == nil {
				t.Errorf("the wait ended after %v with task %p, expected 1 ms on the loop", elapsed, findTask(ctx))
			}
		})
	})
}

func TestSleepAllocatesNothing(t *testing.T) {
	forEachPoller(t, func(t *testing.T, l *Loop) {
		finished := make(chan struct{})
		job := l.NewJob(PriorityHigh, func() { finished <- struct{}{} })
		allocationCount := testing.AllocsPerRun(20, func() {
			job.ScheduleAfter(10 * time.Millisecond)
			<-finished
		})
		if allocationCount > 1 { // The runtime may allocate for a new thread.
			t.Errorf("a sleep and a timer make %v allocations", allocationCount)
		}
	})
}
