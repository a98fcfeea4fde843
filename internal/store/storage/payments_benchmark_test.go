//go:build unix

package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// One storage node's share of the peak: 5,000 payments per second of store time.
const (
	paymentsPerStep = 10
	accountCount    = 1_000_000
	settlementDelay = 15_000 // payments
	replicaCount    = 3
	readsPerCall    = 8
)

// paymentWorkload generates the keys that the table layer writes and reads.
type paymentWorkload struct {
	random       *rand.Rand
	merchants    *rand.Zipf
	text         []byte
	paymentCount uint64
	mutations    wire.Mutations
	reads        []wire.ReadOperation
}

func newPaymentWorkload() *paymentWorkload {
	w := &paymentWorkload{random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	w.merchants = rand.NewZipf(w.random, 1.01, 1, accountCount/30)
	names := []string{"created_at\x012027-01-08T", "currency\x01USD\x06status\x01SETTLED", "merchant_id\x01merchant-", "order_id\x01"}
	for len(w.text) < 16<<20 {
		w.text = append(w.text, names[w.random.IntN(len(names))]...)
		for range 16 {
			w.text = append(w.text, "0123456789abcdef"[w.random.IntN(16)])
		}
	}
	return w
}

func hashID(id uint64) uint64 {
	id *= 0x9E3779B97F4A7C15
	return (id ^ id>>32) * 0xD6E8FEB86659FD93
}

// encodeKey returns a key of a class and table, with a hashed partition and sort values.
func encodeKey(class, table byte, partition uint64, sortValues ...uint64) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), class, table), hashID(partition))
	key = binary.BigEndian.AppendUint64(key, partition)
	for _, value := range sortValues {
		key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, value), hashID(value))
	}
	return key
}

func getPayer(payment uint64) uint64      { return hashID(payment) >> 8 % accountCount }
func getAccountKey(account uint64) []byte { return encodeKey(0x10, 1, account) }
func getPaymentKey(payment uint64) []byte { return encodeKey(0x10, 2, getPayer(payment), payment) }
func getStatusKey(status, payment uint64) []byte {
	return encodeKey(0x11, 3, 4*status+payment%4, payment, getPayer(payment))
}

func getTokenKey(id uint64, timeBucket byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{0x14, byte(id), 0, 0, 0, timeBucket}, hashID(id)), hashID(^id))
}

func (w *paymentWorkload) newValue(size int) []byte {
	return w.text[w.random.IntN(len(w.text)-size):][:size]
}

func (w *paymentWorkload) addWrites(position int, mutations ...kv.Mutation) {
	for i := range mutations {
		w.mutations = w.mutations.Append(position, &mutations[i])
	}
}

// addPayment adds one payment, one settlement and their share of the read calls.
func (w *paymentWorkload) addPayment(position int, version kv.Version) {
	w.paymentCount++
	id, settled, merchant := w.paymentCount, w.paymentCount-settlementDelay, 30*w.merchants.Uint64()
	payer := getPayer(id)
	w.addWrites(position,
		kv.Set(getPaymentKey(id), w.newValue(500)), kv.Set(getAccountKey(payer), w.newValue(260)), kv.Set(getAccountKey(merchant), w.newValue(260)),
		kv.Set(getStatusKey(0, id), nil), kv.Set(encodeKey(0x11, 4, payer, id, id), nil), kv.Set(encodeKey(0x11, 5, id, id, payer), nil),
		kv.Set(encodeKey(0x11, 6, ^payer, id, payer), nil), kv.Set(encodeKey(0x11, 7, merchant, id, payer), w.newValue(30)),
		kv.Set(getTokenKey(2*id, 1), w.newValue(24)), kv.Set(getTokenKey(2*id+1, 1), w.newValue(24)),
		kv.Set(getPaymentKey(settled), w.newValue(500)), kv.Clear(getStatusKey(0, settled)), kv.Set(getStatusKey(1, settled), nil),
		kv.Set(encodeKey(0x11, 7, 30*w.merchants.Uint64(), settled, payer), w.newValue(30)))
	for ordinal, size := range []int{520, 300, 300, 540} {
		key := slices.Concat([]byte{kv.AppendClass, 0, 0, 0, 1, byte(w.random.IntN(8)), 0}, make([]byte, kv.VersionstampSize), []byte{byte(ordinal)})
		w.addWrites(position, kv.SetVersionstampedKey(key, kv.AppendPrefixSize, w.newValue(size)))
	}
	if w.random.IntN(replicaCount) != 0 { // another replica serves the reads
		return
	}
	getRecentPayment := func() uint64 { return id - min(id-1, 20+uint64(w.random.ExpFloat64()*50_000)) }
	for _, key := range [][]byte{
		getTokenKey(2*id, 0), getTokenKey(2*id, 1), getTokenKey(2*id+1, 0), getTokenKey(2*id+1, 1), getPaymentKey(id),
		getAccountKey(payer), getAccountKey(merchant), getPaymentKey(settled), getPaymentKey(getRecentPayment()), getPaymentKey(getRecentPayment()),
		getAccountKey(w.random.Uint64N(accountCount)), getAccountKey(30 * w.merchants.Uint64()),
	} {
		w.reads = append(w.reads, newGet(version, key))
	}
	prefix := [][]byte{encodeKey(0x11, 4, getPayer(getRecentPayment())), encodeKey(0x11, 7, merchant), encodeKey(0x11, 5, getRecentPayment())}[id%3]
	w.reads = append(w.reads, newScan(version, kv.PrefixRange(prefix), 10, id%3 < 2))
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPayments measures one replica's work per payment, compactions
// included. It reaches them with about -benchtime 500000x.
func BenchmarkPayments(b *testing.B) {
	n, w := newLocalNode(b, vfs.Default, b.TempDir(), 2<<30), newPaymentWorkload()
	for account := range uint64(accountCount) {
		w.addWrites(0, kv.Set(getAccountKey(account), w.newValue(260)))
		if account%1000 == 999 {
			n.commitStep(w.mutations)
			w.mutations = nil
		}
	}
	requireNoError(b, n.flushBeforeClose())
	var applyTime, readTime time.Duration
	var request []byte
	startCPUTime := getProcessCPUTime(b)
	for b.Loop() {
		w.addPayment(int(w.paymentCount%paymentsPerStep), n.version)
		if w.paymentCount%paymentsPerStep != 0 {
			continue
		}
		startTime := time.Now()
		for operations := range slices.Chunk(w.reads, readsPerCall) {
			request = request[:0]
			for i := range operations {
				request = operations[i].Append(request)
			}
			requireNoError(b, n.worker.executeRequest(request))
		}
		readTime, startTime = readTime+time.Since(startTime), time.Now()
		n.commitStep(w.mutations)
		select {
		case result := <-n.flusher.finished:
			n.finishFlush(result)
			requireNoError(b, result.err)
		default:
		}
		if w.paymentCount%(paymentsPerStep*uint64(wire.FlushInterval/stepInterval)) == 0 && n.flusher.finished == nil && n.flusher.active.GetSize() > n.database.GetSizes().BufferBytes/2 {
			n.startFlush()
		}
		applyTime += time.Since(startTime)
		w.mutations, w.reads = make(wire.Mutations, 0, len(w.mutations)), w.reads[:0]
	}
	b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(applyTime.Microseconds())/float64(b.N), "apply-µs/op")
	b.ReportMetric(float64(readTime.Microseconds())/float64(b.N), "read-µs/op")
	b.ReportMetric(float64(n.database.RefreshStats().DiskBytes>>20), "disk-MiB")
	b.ReportMetric(float64(n.database.GetStats().CompactedBytes>>20), "compacted-MiB")
}
