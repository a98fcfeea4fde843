package capture

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// targetTaskBytes of changes take a node about a quarter of a second.
	targetTaskBytes = 16 << 20
	// initialCommitBytes stands for the mean size of a commit until a round has measured it.
	initialCommitBytes = 4 << 10
	tasksPerNode       = 2

	// A task goes to one peer, then to another, and then runs here. Later attempts
	// get more time, in case the task is larger than estimated.
	firstAttemptTimeout  = 3 * time.Second
	secondAttemptTimeout = 10 * time.Second
	localAttemptTimeout  = time.Minute
	// A peer that has failed gets no task for avoidanceDuration.
	avoidanceDuration = 30 * time.Second
)

// dispatcher spreads a round's log files over the nodes.
type dispatcher struct {
	runner      *Runner
	commitBytes int

	mu sync.Mutex
	// failures has the live peers, by address, whose last task has failed.
	failures  map[string]peerFailure
	nextIndex int
}

type peerFailure struct {
	firstTime, lastTime time.Time
	err                 error
}

func newDispatcher(runner *Runner) *dispatcher {
	return &dispatcher{runner: runner, commitBytes: initialCommitBytes, failures: map[string]peerFailure{}}
}

// planTasks covers the records that have commits, so that no task has commits of two seconds.
func planTasks(chain archive.Chain, cursor kv.Version, records []kv.OrderRecordHeader, commitsPerTask int) (tasks []logTask, totalCommitCount int) {
	commitCount := 0
	for _, record := range records {
		if record.CommitCount == 0 {
			continue
		}
		second := archive.GetSecond(record.WallTime)
		if len(tasks) == 0 {
			tasks = []logTask{{File: archive.LogFile{ChainID: chain.ID, After: chain.Version, Second: second}, Cursor: cursor}}
		} else if previous := tasks[len(tasks)-1].File; previous.Second != second || commitCount >= commitsPerTask {
			tasks = append(tasks, logTask{File: archive.LogFile{ChainID: chain.ID, After: previous.Until, Second: second}, Cursor: previous.Until})
			commitCount = 0
		}
		tasks[len(tasks)-1].File.Until = record.Version
		commitCount, totalCommitCount = commitCount+record.CommitCount, totalCommitCount+record.CommitCount
	}
	for i := range tasks {
		file, isLast := &tasks[i].File, i == len(tasks)-1
		file.EndTime = file.Second
		if isLast || tasks[i+1].File.Second != file.Second {
			file.EndTime++
		}
		tasks[i].IsOptional = isLast && (i == 0 || tasks[i-1].File.Second != file.Second)
	}
	return tasks, totalCommitCount
}

// saveRecords returns once the changes of records, which follow cursor, are in log files.
func (d *dispatcher) saveRecords(ctx context.Context, state *State, records []kv.OrderRecordHeader) (logResult, error) {
	tasks, commitCount := planTasks(*state.Chain, state.Cursor, records, targetTaskBytes/d.commitBytes)
	results := make([]logResult, len(tasks))
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(tasksPerNode * (1 + len(d.listUsablePeers())))
	for i := range tasks {
		running.Go(func() (err error) {
			results[i], err = d.runTask(ctx, tasks[i])
			return err
		})
	}
	if err := running.Wait(); err != nil {
		return logResult{}, err
	}
	total := logResult{Version: state.Chain.Version}
	for _, result := range results {
		total = logResult{result.Version, total.ChangedBytes + result.ChangedBytes, total.FileBytes + result.FileBytes}
	}
	if commitCount > 0 {
		d.commitBytes = max(total.ChangedBytes/commitCount, initialCommitBytes/4)
	}
	return total, nil
}

func (d *dispatcher) runTask(ctx context.Context, task logTask) (logResult, error) {
	for _, timeout := range []time.Duration{firstAttemptTimeout, secondAttemptTimeout} {
		address := d.chooseNode()
		if address == "" {
			break
		}
		result, err := d.callPeer(ctx, address, task, timeout)
		if ctx.Err() != nil {
			return result, ctx.Err()
		}
		d.recordOutcome(address, err)
		if err == nil {
			return result, nil
		}
		d.runner.config.Logger.Warn("a peer failed to save a part of the backup's log; another node saves it", "peer", address, "error", err)
	}
	ctx, cancel := context.WithTimeout(ctx, localAttemptTimeout)
	defer cancel()
	return d.runner.saveLog(ctx, task)
}

func (d *dispatcher) listUsablePeers() []string {
	if d.runner.config.CallPeer == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	addresses := d.runner.config.ListPeers()
	maps.DeleteFunc(d.failures, func(address string, _ peerFailure) bool { return !slices.Contains(addresses, address) })
	return slices.DeleteFunc(addresses, func(address string) bool { return time.Since(d.failures[address].lastTime) < avoidanceDuration })
}

func (d *dispatcher) recordOutcome(address string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil {
		delete(d.failures, address)
	} else {
		d.failures[address] = peerFailure{cmp.Or(d.failures[address].firstTime, time.Now()), time.Now(), err}
	}
}

// describeFailingPeer returns "" unless a peer has failed again after it was avoided.
func (d *dispatcher) describeFailingPeer() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, address := range slices.Sorted(maps.Keys(d.failures)) {
		if failure := d.failures[address]; failure.lastTime.Sub(failure.firstTime) >= avoidanceDuration {
			return fmt.Sprintf("API node %s takes no part in the backup: %.*s", address, maxFailureLength, failure.err)
		}
	}
	return ""
}

// chooseNode returns each usable peer's address in turn, and "" for this node.
func (d *dispatcher) chooseNode() string {
	addresses := append(d.listUsablePeers(), "")
	d.mu.Lock()
	defer d.mu.Unlock()
	d.nextIndex++
	return addresses[d.nextIndex%len(addresses)]
}

func (d *dispatcher) callPeer(ctx context.Context, address string, task logTask, timeout time.Duration) (result logResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	message, _ := json.Marshal(task) // logTask has no field that can fail
	reply, err := d.runner.config.CallPeer(ctx, address, message)
	if err == nil {
		err = json.Unmarshal(reply, &result)
	}
	return result, err
}
