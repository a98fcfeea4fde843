package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

const (
	workloadKeyCount      = 600
	workloadSequenceCount = 3
)

// checkedWorkload commits every kind of mutation, and compares reads from each zone with a model.
type checkedWorkload struct {
	t       *testing.T
	random  *rand.Rand
	clients []kv.Store
	model   *kvtest.Model
	// tails holds the last index of each append sequence.
	tails [workloadSequenceCount]int
}

// startCheckedWorkload returns a function that stops the workload and checks all rows and replicas.
func startCheckedWorkload(t *testing.T, cluster *storetest.Cluster, seed uint64) (finish func()) {
	w := &checkedWorkload{t: t, random: rand.New(rand.NewPCG(seed, 1)), model: kvtest.NewModel()}
	for index := range 3 {
		w.clients = append(w.clients, cluster.Connect(fmt.Sprint("client-", index), storetest.GetZone(index)))
	}
	var isStopped atomic.Bool
	var worker sync.WaitGroup
	worker.Go(func() {
		for !isStopped.Load() && !t.Failed() {
			w.commitMutations()
			w.checkScan(kv.RangeRead{Range: w.drawSpan(), RowLimit: 1 + w.random.IntN(40), Reverse: w.random.IntN(2) == 0})
			w.checkValue(w.drawKey())
			time.Sleep(200 * time.Millisecond)
		}
	})
	stop := func() {
		isStopped.Store(true)
		worker.Wait()
	}
	t.Cleanup(stop)
	return func() {
		stop()
		waitUntilSettled(t, cluster)
		cluster.CompareReplicas()
		w.checkScan(kv.RangeRead{Range: kv.Range{End: kv.MaxKey}})
	}
}

func getItemKey(class, index int) []byte { return fmt.Appendf(nil, "%c%05d", "\x02ab"[class], index) }

func drawItemKey(random *rand.Rand) []byte {
	return getItemKey(random.IntN(3), random.IntN(workloadKeyCount))
}

func getSequenceKey(sequence, index int) []byte {
	return fmt.Appendf([]byte{kv.AppendClass}, "seq%03d%08d", sequence, index)
}

func (w *checkedWorkload) drawKey() []byte {
	if sequence := w.random.IntN(3 * workloadSequenceCount); sequence < workloadSequenceCount {
		return getSequenceKey(sequence, w.random.IntN(w.tails[sequence]+1))
	}
	return drawItemKey(w.random)
}

func (w *checkedWorkload) drawSpan() kv.Range {
	key := w.drawKey()
	return kv.PrefixRange(key[:len(key)-1-w.random.IntN(2)])
}

func (w *checkedWorkload) drawValue() []byte {
	value := make([]byte, 50+w.random.IntN(1000))
	for i := range value {
		value[i] = byte(w.random.Uint32())
	}
	return value
}

// drawIngestion returns an ingestion, and the ordinary mutations that it equals.
func (w *checkedWorkload) drawIngestion() (ingestion kv.Mutation, equivalent []kv.Mutation) {
	class, begin := w.random.IntN(3), w.random.IntN(workloadKeyCount)
	end, suffix := begin+1+w.random.IntN(40), ""
	span := kv.Range{Begin: getItemKey(class, begin), End: getItemKey(class, end)}
	if w.random.IntN(2) == 0 { // keys without other writes, whose file is stored as it is
		end, suffix = begin+1, "/new"
		span = kv.PrefixRange(append(span.Begin, '/'))
	}
	builder := w.clients[0].GetCapabilities().Ingester.NewFileBuilder()
	equivalent = []kv.Mutation{kv.ClearRange(span)}
	for index := begin; index < end; index += 1 + w.random.IntN(2) {
		set := kv.Set(append(getItemKey(class, index), suffix...), w.drawValue())
		if err := builder.AddRow(set.Key, set.Value); err != nil {
			w.t.Error(err)
		}
		equivalent = append(equivalent, set)
	}
	ingestion, err := builder.Finish(span)
	if err != nil {
		w.t.Error(err)
	}
	return ingestion, equivalent
}

func (w *checkedWorkload) drawMutation() kv.Mutation {
	switch choice, sequence := w.random.IntN(100), w.random.IntN(workloadSequenceCount); {
	case choice < 45:
		return kv.Set(drawItemKey(w.random), w.drawValue())
	case choice < 47:
		return kv.Set(w.drawKey(), w.drawValue())
	case choice < 88:
		w.tails[sequence]++
		return kv.Set(getSequenceKey(sequence, w.tails[sequence]), w.drawValue())
	case choice < 99:
		return kv.Clear(w.drawKey())
	default:
		return kv.ClearRange(w.drawSpan())
	}
}

func (w *checkedWorkload) commitMutations() {
	var mutations, equivalent []kv.Mutation
	for range 1 + w.random.IntN(16) {
		mutation := w.drawMutation()
		expanded := []kv.Mutation{mutation}
		if w.random.IntN(25) == 0 {
			mutation, expanded = w.drawIngestion()
		}
		mutations, equivalent = append(mutations, mutation), append(equivalent, expanded...)
	}
	w.repeatUntilCommitted(w.clients[0], mutations)
	w.repeatUntilCommitted(w.model, equivalent)
}

func (w *checkedWorkload) repeatUntilCommitted(client kv.Store, mutations []kv.Mutation) {
	const maxAttemptCount = 10
	var err error
	for range maxAttemptCount {
		err = runTransaction(w.t, client, func(_ context.Context, transaction *kv.Transaction) error {
			transaction.Write(mutations...)
			return nil
		})
		if err == nil {
			return
		}
		time.Sleep(kv.TransactionLifetime + time.Second) // until the attempt can no longer commit
	}
	w.t.Errorf("%d attempts of a commit failed, the last with: %v", maxAttemptCount, err)
}

// checkRead compares the results of read on the model and on one client.
func checkRead[Result any](w *checkedWorkload, description string, read func(context.Context, *kv.Transaction) (Result, error)) {
	var results [2]Result
	for index, client := range []kv.Store{w.model, w.clients[w.random.IntN(len(w.clients))]} {
		err := runTransaction(w.t, client, func(ctx context.Context, transaction *kv.Transaction) (err error) {
			results[index], err = read(ctx, transaction)
			return err
		})
		if err != nil {
			w.t.Errorf("%s failed: %v", description, err)
			return
		}
	}
	if !reflect.DeepEqual(results[0], results[1]) {
		w.t.Errorf("%s returned %.600s, expected %.600s", description, fmt.Sprintf("%.12q", any(results[1])), fmt.Sprintf("%.12q", any(results[0])))
	}
}

func (w *checkedWorkload) checkScan(scan kv.RangeRead) {
	checkRead(w, fmt.Sprintf("the scan of %q", scan.Range), func(ctx context.Context, transaction *kv.Transaction) ([]kv.Row, error) {
		result, err := transaction.GetRange(ctx, scan)
		return append([]kv.Row{}, result.Rows...), err
	})
}

func (w *checkedWorkload) checkValue(key []byte) {
	checkRead(w, fmt.Sprintf("the read of %q", key), func(ctx context.Context, transaction *kv.Transaction) ([][]byte, error) {
		return transaction.Get(ctx, key)
	})
}
