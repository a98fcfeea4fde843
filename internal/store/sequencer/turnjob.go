package sequencer

import (
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc"
)

// turnJob is an eventloop.Job that runs on the server's current worker loop. That is the
// server's own loop in a small cluster, and one with no sockets in a large cluster.
type turnJob struct {
	server *rpc.Server
	jobs   map[*eventloop.Loop]*eventloop.Job
}

// newTurnJob returns a job whose runs never overlap. run must tolerate a needless call,
// since the timer on a loop that is no longer current still expires.
func newTurnJob(server *rpc.Server, run func()) *turnJob {
	j := &turnJob{server: server, jobs: map[*eventloop.Loop]*eventloop.Job{}}
	var mutex sync.Mutex
	for _, loop := range server.ListWorkerLoops() {
		j.jobs[loop] = loop.NewJob(eventloop.PriorityHigh, func() {
			mutex.Lock()
			defer mutex.Unlock()
			run()
		})
	}
	return j
}

func (j *turnJob) Schedule() { j.jobs[j.server.GetWorkerLoop()].Schedule() }

func (j *turnJob) ScheduleAt(deadline time.Time) {
	j.jobs[j.server.GetWorkerLoop()].ScheduleAt(deadline)
}
