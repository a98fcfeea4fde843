package ordering

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const startVersion = 1000

// recordedReply keeps the result of a submission.
type recordedReply struct {
	callCount int
	response  wire.SubmitResponse
	err       error
}

func (r *recordedReply) Send(payload []byte) {
	r.callCount++
	r.response, r.err = wire.DecodeSubmitResponse(bytes.Clone(payload))
}

func (r *recordedReply) Fail(err error) {
	r.callCount++
	r.err = err
}

// fixture replaces the leader and its log.
type fixture struct {
	*Orderer
	t        *testing.T
	sealed   []wire.OrderRecord // not committed
	position Position
	batches  map[wire.BatchID]*wire.OrderedBatch // committed
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, batches: map[wire.BatchID]*wire.OrderedBatch{}}
	f.position = Position{Version: startVersion, Topology: (&wire.Topology{}).Apply([]wire.Change{{Initialize: 1}})}
	f.Orderer = New(Config{Term: 1, Log: f, Committed: f.position, MaxConflictBytes: 1 << 20, RunOutputTask: func(task func()) { task() }})
	return f
}

func (f *fixture) FindBatch(id wire.BatchID) *wire.OrderedBatch { return f.batches[id] }

func (f *fixture) GetVerdictHorizon() kv.Version { return 0 }

func (f *fixture) newSubmission(sequence uint64, expiry kv.Version, transactions ...wire.Transaction) *Submission {
	request := wire.SubmitRequest{ID: wire.BatchID{Sequence: sequence}, Expiry: expiry, Transactions: transactions}
	submitted, err := DecodeSubmission(request.Append(nil), 1, &recordedReply{})
	if err != nil {
		f.t.Fatal(err)
	}
	return submitted
}

func getReply(submitted *Submission) *recordedReply { return submitted.Reply.(*recordedReply) }

func (f *fixture) sealRecord(version kv.Version) {
	record, _ := f.SealRecord(version)
	f.sealed = append(f.sealed, record)
}

// commitRecord commits the oldest sealed record, and checks the order of its versions.
func (f *fixture) commitRecord() {
	record, lastVersion := f.sealed[0], f.position.Version
	f.sealed = f.sealed[1:]
	for i, batch := range record.Batches {
		if f.batches[batch.ID] != nil || batch.Version <= lastVersion {
			f.t.Fatalf("batch %v at version %d is a duplicate, or is not above %d", batch.ID, batch.Version, lastVersion)
		}
		f.batches[batch.ID], lastVersion = &record.Batches[i], batch.Version
	}
	if record.PreviousVersion != f.position.Version || record.Version < lastVersion {
		f.t.Fatalf("record %d to %d follows %d, and has a batch at %d",
			record.PreviousVersion, record.Version, f.position.Version, lastVersion)
	}
	f.position.Version, f.position.Topology = record.Version, f.position.Topology.Apply(record.Changes)
	f.ObserveCommitted(f.position)
	if version := f.FinishRecord(wire.LeaderState{Version: record.Version}); version != record.Version {
		f.t.Fatalf("finished record %d, expected %d", version, record.Version)
	}
}

func newIncrement(key byte, readVersion kv.Version) wire.Transaction {
	keys := wire.Conflicts{}.Append([]byte{key}, nil)
	return wire.Transaction{ReadVersion: readVersion, Reads: keys, Writes: keys}
}

// Duplicates arrive while the original is queued, open, pending or committed, and also after its expiry.
func TestEveryCallGetsTheCommittedVerdictOnce(t *testing.T) {
	const stepCount = 20_000
	random, f, now := rand.New(rand.NewPCG(1, 2)), newFixture(t), kv.Version(startVersion)
	var queue, all []*Submission
	expiries := []kv.Version{0}
	for range stepCount {
		now += kv.Version(random.IntN(2) * random.IntN(6))
		switch action := random.IntN(10); {
		case action < 5:
			if random.IntN(2) == 0 {
				expiries = append(expiries, now+kv.Version(random.IntN(30)))
			}
			sequence := max(0, len(expiries)-1-random.IntN(8))
			submitted := f.newSubmission(uint64(sequence), expiries[sequence], newIncrement(byte(random.IntN(4)), f.position.Version))
			queue, all = append(queue, submitted), append(all, submitted)
		case action < 7:
			queue = queue[f.DecideBatches(queue, now):]
		case action < 8 && now > f.open.PreviousVersion:
			f.sealRecord(now)
		case len(f.sealed) > 0:
			f.commitRecord()
		}
		if version := f.FinishRecord(wire.LeaderState{Version: f.position.Version}); version != 0 {
			t.Fatalf("record %d was finished at committed version %d", version, f.position.Version)
		}
	}
	errAborted := errors.New("aborted")
	f.Abort(errAborted)
	outcomeCounts := map[wire.Outcome]int{}
	for _, submitted := range all[:len(all)-len(queue)] {
		reply, id := getReply(submitted), submitted.Request.ID
		response, ordered := &reply.response, f.batches[id]
		isValid := errors.Is(reply.err, errAborted)
		if reply.err == nil && response.Outcome == wire.OutcomeExpired {
			isValid = ordered == nil && response.State.Version > expiries[id.Sequence]
		} else if reply.err == nil {
			isValid = ordered != nil && response.Version == ordered.Version && bytes.Equal(response.Committed, ordered.Committed) &&
				ordered.Version <= min(expiries[id.Sequence], response.State.Version)
		}
		if reply.callCount != 1 || !isValid {
			t.Fatalf("batch %d with expiry %d: reply %+v, but the log has %+v", id.Sequence, expiries[id.Sequence], reply, ordered)
		}
		outcomeCounts[response.Outcome]++
	}
	if min(outcomeCounts[wire.OutcomeOrdered]-len(f.batches), outcomeCounts[wire.OutcomeExpired], len(f.batches)) < 500 {
		t.Errorf("outcomes %v for %d batches, expected 500 batches, duplicates and expiries", outcomeCounts, len(f.batches))
	}
}

func TestRecordSizeIsLimitedOnlyByItsCorrections(t *testing.T) {
	const batchCount, expiry = 80, 1_000_000
	for constantBytes, expectedCount := range map[int]int{0: batchCount, maxCorrectionBytes / 64: 65} {
		f := newFixture(t)
		var queue []*Submission
		for sequence := range uint64(batchCount) {
			transaction := newIncrement(1, startVersion)
			transaction.Reads = transaction.Reads.Append(make([]byte, maxCallBytes/2), nil)
			transaction.Adds = []kv.Add{{Fields: kv.EncodeFields(
				kv.Field{Path: []byte{1}, Flags: kv.FieldIsCounter, Counter: kv.Counter{Delta: 1, Max: batchCount}},
				kv.Field{Path: []byte{2}, Flags: kv.FieldIsSet, Constant: make([]byte, constantBytes)},
			)}}
			queue = append(queue, f.newSubmission(sequence, expiry, transaction))
		}
		now := kv.Version(startVersion)
		for len(queue) > 0 && !f.IsRecordFull() {
			now += batchCount
			takenCount := f.DecideBatches(queue, now)
			if takenCount == 0 || takenCount > 2 {
				t.Fatalf("one call took %d batches of half maxCallBytes, expected 1 or 2", takenCount)
			}
			queue = queue[takenCount:]
		}
		if record, _ := f.SealRecord(now); len(record.Batches) != expectedCount {
			t.Errorf("%d batches with constants of %d bytes, expected %d", len(record.Batches), constantBytes, expectedCount)
		}
	}
}

func TestProposalNeedsTheTermAndTheEpochOfTheLastSealedRecord(t *testing.T) {
	f := newFixture(t)
	var results []error
	changes := []wire.Change{{Split: []byte("m")}}
	isAccepted := func(term uint64, epoch wire.Epoch) bool {
		proposal := wire.Proposal{Term: term, Epoch: epoch, Changes: changes, TrimVersion: 10 * startVersion}
		return f.AddProposal(proposal, func(err error) { results = append(results, err) }) == nil
	}
	if isAccepted(1, 1) {
		t.Fatal("a proposal was accepted before a record of the term had committed")
	}
	f.sealRecord(startVersion + 1)
	f.commitRecord()
	if isAccepted(2, 1) || isAccepted(1, 2) || !isAccepted(1, 1) {
		t.Fatal("expected only term 1 and epoch 1 to be accepted")
	}
	f.sealRecord(startVersion + 2)
	if record := f.sealed[0]; record.TrimVersion != startVersion+1 || !reflect.DeepEqual(record.Changes, changes) {
		t.Errorf("record %+v, expected the changes, and the committed version as its trim version", record)
	}
	if isAccepted(1, 1) || !isAccepted(1, 2) || len(results) > 0 {
		t.Fatalf("expected only the pending epoch 2 to be accepted, and no result, but have %v", results)
	}
	f.commitRecord()
	errAborted := errors.New("aborted")
	f.Abort(errAborted)
	if !reflect.DeepEqual(results, []error{nil, errAborted}) {
		t.Errorf("results %v, expected a commit and an abort", results)
	}
}
