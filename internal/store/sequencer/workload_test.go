package sequencer

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const callTimeout = 40 * time.Millisecond

func callMethod[Response any](c *testCluster, address string, method rpc.Method, request []byte, timeout time.Duration, decode func([]byte) (Response, error)) (response Response, err error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	payload, err := c.client.Call(ctx, address, method, request)
	if err != nil {
		return response, err
	}
	return decode(payload)
}

// getReadVersion returns the state of the leader at address, confirmed by its voters.
func (c *testCluster) getReadVersion(address string) (wire.LeaderState, error) {
	response, err := callMethod(c, address, wire.MethodGetReadVersion, new(wire.ReadVersionRequest).Encode(), callTimeout, wire.DecodeReadVersionResponse)
	for _, voters := range response.VoterSets {
		confirmationCount := 0
		for i := 0; i < len(voters) && confirmationCount <= len(voters)/2; i++ {
			term, _ := callMethod(c, voters[i].Address, wire.MethodGetTerm, nil, callTimeout, wire.DecodeTermResponse)
			if voters[i].RaftID == response.RaftID || term.ConfirmsTerm(voters[i].RaftID, response.Term) {
				confirmationCount++
			}
		}
		if confirmationCount <= len(voters)/2 {
			return wire.LeaderState{}, errors.New("no majority confirmed the term")
		}
	}
	return response.State, err
}

func (c *testCluster) submitBatch(address string, request wire.SubmitRequest, timeout time.Duration) (wire.SubmitResponse, error) {
	return callMethod(c, address, wire.MethodSubmit, request.Append(nil), timeout, wire.DecodeSubmitResponse)
}

// buildUpdate returns a batch with one transaction that reads and writes key.
func buildUpdate(readVersion kv.Version, key string) wire.SubmitRequest {
	keys := wire.Conflicts(nil).Append([]byte(key), nil)
	return wire.SubmitRequest{
		ID: wire.BatchID{Client: rand.Uint64()}, Expiry: readVersion + wire.VersionsIn(kv.TransactionLifetime),
		Transactions: []wire.Transaction{{ReadVersion: readVersion, Reads: keys, Writes: keys}},
	}
}

func (c *testCluster) submitToLeader(request wire.SubmitRequest) wire.SubmitResponse {
	c.t.Helper()
	address := c.waitForLeader().Address
	c.waitUntil("a connection to the leader", time.Second, func() bool {
		_, err := callMethod(c, address, wire.MethodGetTerm, nil, time.Second, wire.DecodeTermResponse)
		return err == nil
	})
	response, err := c.submitBatch(address, request, 5*time.Second)
	if err != nil {
		c.t.Fatal(err)
	}
	return response
}

// committedBatch is a request and the response that acknowledged it.
type committedBatch struct {
	request  wire.SubmitRequest
	response wire.SubmitResponse
}

func (c *testCluster) commitUpdate(key string) committedBatch {
	c.t.Helper()
	request := buildUpdate(c.waitForLeader().GetState().Version, key)
	response := c.submitToLeader(request)
	if response.Outcome != wire.OutcomeOrdered || !response.Committed.Contains(0) {
		c.t.Fatalf("update of %q: %+v; expected a commit", key, response)
	}
	return committedBatch{request, response}
}

// expectVerdict checks that the leader still has the verdict on batch.
func (c *testCluster) expectVerdict(batch committedBatch) {
	c.t.Helper()
	actual := c.submitToLeader(batch.request)
	if actual.Outcome != wire.OutcomeOrdered || actual.Version != batch.response.Version || !bytes.Equal(actual.Committed, batch.response.Committed) {
		c.t.Fatalf("resubmitted batch: %+v; expected %+v", actual, batch.response)
	}
}

// readOrder subscribes at address and returns what arrives within duration.
func (c *testCluster) readOrder(address string, after kv.Version, duration time.Duration) (records []wire.OrderRecord, end wire.SubscribeEnd, err error) {
	client := c.newClient("subscriber")
	var encoded []byte
	client.StartStream(address, wire.MethodSubscribeOrder, wire.SubscribeRequest{After: after}.Encode(),
		func(part []byte) { encoded = append(encoded, part...) },
		func(payload []byte, callError error) {
			if callError == nil {
				end, err = wire.DecodeSubscribeEnd(payload)
			} else if !errors.Is(callError, rpc.ErrClosed) {
				err = callError
			}
		})
	time.Sleep(duration)
	client.Close()
	records, decodeError := wire.DecodeOrderRecords(encoded)
	return records, end, errors.Join(err, decodeError)
}

// workload updates a few keys through whichever node claims to lead, follows
// the order on every node, and checks each answer against the final order.
type workload struct {
	*testCluster
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu      sync.Mutex
	records map[kv.Version]wire.OrderRecord // by PreviousVersion
	batches map[wire.BatchID]wire.SubmitRequest
	answers map[wire.BatchID]wire.SubmitResponse
	// revealedVersion is the highest version in any verdict or order record.
	revealedVersion kv.Version
	lastCommitTime  time.Time
	longestStall    time.Duration
}

func (c *testCluster) startWorkload(pause time.Duration) *workload {
	ctx, cancel := context.WithCancel(c.t.Context())
	w := &workload{
		testCluster: c, cancel: cancel, lastCommitTime: time.Now(), records: map[kv.Version]wire.OrderRecord{},
		batches: map[wire.BatchID]wire.SubmitRequest{}, answers: map[wire.BatchID]wire.SubmitResponse{},
	}
	for _, node := range c.nodes {
		w.workers.Go(func() { w.submitUpdates(ctx, node.Address, pause) })
		w.workers.Go(func() { w.followOrder(ctx, node.Address) })
	}
	c.t.Cleanup(w.workers.Wait)
	return w
}

func (w *workload) getRevealedVersion() kv.Version {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.revealedVersion
}

func (w *workload) submitUpdates(ctx context.Context, address string, pause time.Duration) {
	for wait.Sleep(ctx, pause) {
		minVersion := w.getRevealedVersion()
		state, err := w.getReadVersion(address)
		if err != nil {
			continue
		}
		if state.Version < minVersion {
			w.t.Errorf("read version %d from %s is below the revealed version %d", state.Version, address, minVersion)
		}
		for _, key := range []string{"a", "a", "b"} {
			w.workers.Go(func() { w.resolveBatch(ctx, address, buildUpdate(state.Version, key)) })
		}
	}
}

// resolveBatch submits request at address, then at each node until one answers.
func (w *workload) resolveBatch(ctx context.Context, address string, request wire.SubmitRequest) {
	w.mu.Lock()
	w.batches[request.ID] = request
	w.mu.Unlock()
	response, err := w.submitBatch(address, request, 2*time.Second)
	for i := 0; err != nil; i++ {
		if !wait.Sleep(ctx, callTimeout) {
			return
		}
		response, err = w.submitBatch(w.nodes[i%len(w.nodes)].Address, request, time.Second)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answers[request.ID], w.revealedVersion = response, max(w.revealedVersion, response.State.Version, response.Version)
	if response.Committed.Contains(0) {
		w.longestStall, w.lastCommitTime = max(w.longestStall, time.Since(w.lastCommitTime)), time.Now()
	}
}

func (w *workload) followOrder(ctx context.Context, address string) {
	var after kv.Version
	for wait.Sleep(ctx, 100*time.Millisecond) {
		ended := make(chan struct{})
		w.client.StartStream(address, wire.MethodSubscribeOrder, wire.SubscribeRequest{After: after}.Encode(),
			func(part []byte) { after = w.addRecords(after, part) },
			func(payload []byte, _ error) {
				if end, _ := wire.DecodeSubscribeEnd(payload); end.IsTrimmed {
					after = w.findLastRecord(after)
				}
				close(ended)
			})
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

func (w *workload) findLastRecord(version kv.Version) kv.Version {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.records[version].Version != 0 {
		version = w.records[version].Version
	}
	return version
}

func (w *workload) addRecords(after kv.Version, encoded []byte) kv.Version {
	w.mu.Lock()
	defer w.mu.Unlock()
	records, err := wire.DecodeOrderRecords(encoded)
	if err != nil {
		w.t.Error(err)
	}
	for _, record := range records {
		if known, isFound := w.records[after]; record.PreviousVersion != after || (isFound && !bytes.Equal(known.Append(nil), record.Append(nil))) {
			w.t.Errorf("the order forks after version %d: %+v and %+v", after, known, record)
		}
		if elapsed := wire.VersionsIn(time.Since(w.startTime)); record.Version <= after || record.Version > elapsed {
			w.t.Errorf("version %d is not between its predecessor %d and the elapsed time %d", record.Version, after, elapsed)
			break
		}
		w.records[after], w.revealedVersion, after = record, max(w.revealedVersion, record.Version), record.Version
	}
	return after
}

// verifyHistory waits for one more commit, stops the workload, checks its
// history and returns the longest time between two commits.
func (w *workload) verifyHistory() time.Duration {
	w.t.Helper()
	startTime := time.Now()
	w.waitUntil("a new commit, and the order up to it", 20*time.Second, func() bool {
		lastVersion := w.findLastRecord(0)
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.lastCommitTime.After(startTime) && lastVersion >= w.revealedVersion {
			w.verifyAnswers(w.replayOrder())
			return true
		}
		return false
	})
	w.cancel()
	w.workers.Wait()
	return w.longestStall
}

// replayOrder checks that the order is serializable, and returns its batches.
func (w *workload) replayOrder() map[wire.BatchID]wire.OrderedBatch {
	ordered, writeVersions := map[wire.BatchID]wire.OrderedBatch{}, map[string]kv.Version{}
	for record := w.records[0]; record.Version != 0; record = w.records[record.Version] {
		previousVersion := record.PreviousVersion
		for _, batch := range record.Batches {
			request := w.batches[batch.ID]
			if _, isDuplicate := ordered[batch.ID]; isDuplicate || batch.Version > min(request.Expiry, record.Version) || batch.Version <= previousVersion {
				w.t.Errorf("batch %+v with expiry %d is duplicated or out of order in record %d", batch, request.Expiry, record.Version)
			}
			ordered[batch.ID], previousVersion = batch, batch.Version
			if transaction := request.Transactions[0]; batch.Committed.Contains(0) {
				if written := writeVersions[string(transaction.Reads)]; written > transaction.ReadVersion {
					w.t.Errorf("batch %d committed, but its read at %d was overwritten at %d", batch.Version, transaction.ReadVersion, written)
				}
				writeVersions[string(transaction.Writes)] = batch.Version
			}
		}
	}
	return ordered
}

func (w *workload) verifyAnswers(ordered map[wire.BatchID]wire.OrderedBatch) {
	for id, answer := range w.answers {
		// An expired batch has no version, like one that is not in the order.
		if batch := ordered[id]; answer.Outcome != wire.OutcomeUnknown && (batch.Version != answer.Version || !slices.Equal(batch.Committed, answer.Committed)) {
			w.t.Errorf("the answer %+v differs from the order, which has %+v", answer, batch)
		}
	}
}
