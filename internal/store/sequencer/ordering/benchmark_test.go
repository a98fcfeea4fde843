package ordering

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/platform/runtimetune"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

type discardedReply struct{}

func (discardedReply) Send([]byte) {}
func (discardedReply) Fail(error)  {}

func buildKey(length int, class byte, id uint64) []byte {
	key := make([]byte, length)
	binary.LittleEndian.PutUint64(key[1:], id)
	key[0] = class
	return key
}

// buildWrite returns a payment or a settlement with the keys of `lamina bench --workload peak`.
func buildWrite(random *rand.Rand, merchants *rand.Zipf, readVersion kv.Version) wire.Transaction {
	writes := wire.Conflicts{}.Append(buildKey(9, 1, random.Uint64()), nil).
		Append(buildKey(17, 2, random.Uint64()), nil).Append(buildKey(49, 3, random.Uint64()), nil)
	transaction := wire.Transaction{ReadVersion: readVersion}
	if random.IntN(2) == 0 {
		writes = writes.Append(buildKey(28, 4, random.Uint64N(30_000_000)), nil).Append(buildKey(28, 5, merchants.Uint64()), nil)
		for index := range 2 {
			transaction.Adds = append(transaction.Adds, kv.Add{
				ReadIndex: 3 + index, Shape: 1, Fields: kv.EncodeFields(
					kv.Field{Path: []byte{1}, Flags: kv.FieldIsCounter, Counter: kv.Counter{Value: 1e13, Delta: 1e6, Max: 1e18}},
					kv.Field{Path: []byte{7}, Flags: kv.FieldIsSet, Constant: make([]byte, 28)},
				),
			})
		}
	}
	transaction.Writes, transaction.Reads = writes, writes.Append([]byte{6, 1}, nil).Append([]byte{6, 2}, nil)
	return transaction
}

// BenchmarkOrderPayments reports the deciding thread's time at 500,000 transactions a second, with a
// full history. Other threads decode the batches. One transaction in 40 is a duplicate, and conflicts.
func BenchmarkOrderPayments(b *testing.B) {
	const batchLength, batchInterval, readAge, batchesPerRecord = 50, 100, 60_000, 30
	if err := runtimetune.Apply(true); err != nil { // huge pages, as on a store node
		b.Fatal(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	position := Position{Version: startVersion, Topology: (&wire.Topology{}).Apply([]wire.Change{{Initialize: 1}})}
	orderer := New(Config{Term: 1, Log: &fixture{}, Committed: position, MaxConflictBytes: 1 << 30, RunOutputTask: func(task func()) { task() }})
	getVersion := func(recordIndex int) kv.Version { return kv.Version(1e6 + recordIndex*batchesPerRecord*batchInterval) }

	var queues [3]chan []*Submission
	for first := range queues {
		queues[first] = make(chan []*Submission, 1)
		go func() {
			random := rand.New(rand.NewPCG(1, uint64(first)))
			merchants := rand.NewZipf(random, 1.01, 1, 1_000_000)
			for recordIndex := first; ; recordIndex += len(queues) {
				var queue []*Submission
				for index := range batchesPerRecord {
					version := getVersion(recordIndex)
					request := wire.SubmitRequest{ID: wire.BatchID{Sequence: uint64(recordIndex*batchesPerRecord + index)}, Expiry: version + 1e6}
					for position := range batchLength {
						if position%40 == 39 {
							request.Transactions = append(request.Transactions, request.Transactions[0])
						} else {
							request.Transactions = append(request.Transactions, buildWrite(random, merchants, version-readAge))
						}
					}
					submitted, _ := DecodeSubmission(request.Append(nil), 1, discardedReply{})
					queue = append(queue, submitted)
				}
				select {
				case queues[first] <- queue:
				case <-b.Context().Done():
					return
				}
			}
		}()
	}

	var recordIndex, commitCount int
	orderRecord := func() time.Duration {
		queue, startTime := <-queues[recordIndex%len(queues)], time.Now()
		position.Version = getVersion(recordIndex)
		recordIndex++
		orderer.DecideBatches(queue, position.Version)
		_, statistics := orderer.SealRecord(position.Version)
		orderer.ObserveCommitted(position)
		orderer.FinishRecord(wire.LeaderState{Version: position.Version})
		commitCount += statistics.VerdictCounts[0]
		return time.Since(startTime)
	}
	for getVersion(recordIndex) < 7e6 {
		orderRecord()
	}
	var durations []time.Duration
	for commitCount = 0; b.Loop(); {
		durations = append(durations, orderRecord())
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2])/batchesPerRecord/batchLength, "median-ns/transaction")
	b.ReportMetric(100*float64(commitCount)/float64(b.N*batchesPerRecord*batchLength), "%committed")
}
