package sequencer

import (
	"sync"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc"
)

// outputQueue takes the encoding, compression and sending of messages off the worker loop, which decides all
// transactions. To a peer it is a network delay. Tasks start in order, and never overlap.
type outputQueue struct {
	server *rpc.Server
	job    *eventloop.Job
	// buffer belongs to the running task.
	buffer []byte

	mutex sync.Mutex
	// tasks includes those that job is running.
	tasks []func()
}

func newOutputQueue(server *rpc.Server) *outputQueue {
	q := &outputQueue{server: server}
	q.job = server.GetLoop().NewJob(eventloop.PriorityHigh, q.runQueuedTasks)
	return q
}

// addTask runs task on the server's own loop: at once, if that is the worker loop. task must
// not use the state of the raftMember, which is the only caller.
func (q *outputQueue) addTask(task func()) {
	q.mutex.Lock()
	isQueued := len(q.tasks) > 0 || q.server.GetWorkerLoop() != q.server.GetLoop()
	if isQueued {
		q.tasks = append(q.tasks, task)
	}
	q.mutex.Unlock()
	if isQueued {
		q.job.Schedule()
	} else {
		task()
	}
}

func (q *outputQueue) runQueuedTasks() {
	q.mutex.Lock()
	started := q.tasks
	q.mutex.Unlock()
	for _, task := range started {
		task()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clear(q.tasks[:len(started)])
	q.tasks = q.tasks[len(started):]
}
