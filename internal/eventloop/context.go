package eventloop

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Context binds a context to a Task, which may be nil. With a *Context, or a context that
// is derived from one, this package's waits suspend the task instead of blocking the loop.
// On any other goroutine it is an ordinary context.
type Context struct {
	context.Context
	Task *Task
}

type taskKey struct{}

// Value implements context.Context.
func (c *Context) Value(key any) any {
	if _, isTaskKey := key.(taskKey); isTaskKey && c.Task != nil {
		return c.Task
	}
	return c.Context.Value(key)
}

// Done implements context.Context. A caller that needs the channel is about to block, or to
// derive a context that may, so on the task's own goroutine Done detaches the task.
func (c *Context) Done() <-chan struct{} {
	if c.Task.isCallerOnLoop() && !c.Task.isPinned {
		c.Task.Detach()
	}
	return c.Context.Done()
}

func (t *Task) isCallerOnLoop() bool {
	return t != nil && t.goroutine.Load() == GetGoroutineID() && !t.job.isDetached
}

// findTask returns nil unless the caller is the task of ctx, and runs on the loop.
func findTask(ctx context.Context) *Task {
	if task, _ := ctx.Value(taskKey{}).(*Task); task.isCallerOnLoop() {
		return task
	}
	return nil
}

// Detach calls Task.Detach if the caller is the task of ctx.
func Detach(ctx context.Context) {
	if task := findTask(ctx); task != nil {
		task.Detach()
	}
}

// WithCancel is context.WithCancel, but leaves a task on the loop.
func WithCancel(parent context.Context) (context.Context, context.CancelFunc) {
	task := findTask(parent)
	if task == nil {
		return context.WithCancel(parent)
	}
	task.isPinned = true
	ctx, cancel := context.WithCancel(parent)
	task.isPinned = false
	return &Context{ctx, task}, func() {
		if task.isCallerOnLoop() {
			task.isPinned = true
			cancel()
			task.isPinned = false
		} else {
			cancel()
			task.Wake()
		}
	}
}

// A task subscribes to its context only once it has waited for one to two
// sweepIntervals, because most waits are shorter. Until then it can miss the context's end.
const sweepInterval = 25 * time.Millisecond

type waitState struct {
	// sequence is odd while the task is in a wait that has no subscription.
	sequence atomic.Uint32
	// sweptSequence is the sequence that the previous sweep saw. longSequence is one that two sweeps saw.
	sweptSequence uint32
	longSequence  atomic.Uint32
	isListed      atomic.Bool
}

// waitList holds the tasks that were waiting at the last sweep, or have waited since.
type waitList struct {
	sweep *Job
	mutex sync.Mutex
	tasks []*Task
}

func (w *waitList) addTask(task *Task) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tasks = append(w.tasks, task)
	if len(w.tasks) == 1 {
		w.sweep.ScheduleAfter(sweepInterval)
	}
}

func (w *waitList) wakeLongWaiters() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	remaining := w.tasks[:0]
	for _, task := range w.tasks {
		state := &task.wait
		state.isListed.Store(false)
		sequence := state.sequence.Load()
		if sequence%2 == 0 || state.isListed.Swap(true) {
			continue // The task is not waiting, or is about to add itself.
		}
		if sequence == state.sweptSequence {
			state.longSequence.Store(sequence)
			task.Wake()
		}
		state.sweptSequence, remaining = sequence, append(remaining, task)
	}
	clear(w.tasks[len(remaining):])
	w.tasks = remaining
	if len(remaining) > 0 {
		w.sweep.ScheduleAfter(sweepInterval)
	}
}

// waitForFlag parks t until isSet is true, which must be followed by Wake. Otherwise
// it returns the error of ctx, or ErrTimeout at deadline.
func (t *Task) waitForFlag(ctx context.Context, isSet *atomic.Bool, deadline instant) error {
	sequence := t.wait.sequence.Add(1)
	if !t.wait.isListed.Load() && !t.wait.isListed.Swap(true) {
		t.job.GetLoop().waits.addTask(t)
	}
	err := ctx.Err()
	for err == nil && !isSet.Load() && t.wait.longSequence.Load() != sequence {
		err = t.parkForFlag(ctx, isSet, deadline)
	}
	t.wait.sequence.Add(1)
	if err != nil || isSet.Load() {
		return err
	}
	t.isPinned = true
	unsubscribe := context.AfterFunc(ctx, t.Wake)
	for err == nil && !isSet.Load() {
		err = t.parkForFlag(ctx, isSet, deadline)
	}
	unsubscribe()
	t.isPinned = false
	return err
}

func (t *Task) parkForFlag(ctx context.Context, isSet *atomic.Bool, deadline instant) error {
	t.recordStack(callWaitStackBytes)
	t.parkUntil(deadline)
	switch {
	case isSet.Load():
		return nil
	case deadline != never && t.job.GetLoop().readClock() >= deadline:
		return ErrTimeout
	}
	return ctx.Err()
}
