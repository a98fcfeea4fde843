package conflict

import (
	"unsafe"

	"github.com/beacon-ledger/lamina/internal/cpucache"
)

// bucketLeadCount is about the count of cache misses that a processor can overlap.
const bucketLeadCount = 24

// prefetcher hides the cache misses of verdicts. Buckets also miss the TLB, so they are
// requested a few at a time, while earlier transactions are decided.
type prefetcher struct {
	// addresses has those of the buckets, in the order of use. The first requestedCount have been requested.
	addresses      []uintptr
	requestedCount int
}

func (p *prefetcher) addBucket(index *hashIndex, hash uint64) {
	found := index.shards[hash%shardCount].getBucket(getFingerprint(hash))
	p.addresses = append(p.addresses, uintptr(unsafe.Pointer(found)))
}

// requestBuckets requests the next count buckets. An address that a resize has made stale is harmless.
func (p *prefetcher) requestBuckets(count int) {
	for end := min(p.requestedCount+count, len(p.addresses)); p.requestedCount < end; p.requestedCount++ {
		cpucache.PrefetchRange(p.addresses[p.requestedCount], p.addresses[p.requestedCount]+1)
	}
}

// PrefetchKeys brings what Decide needs for transactions into the CPU cache. They must be
// decided next, and be a part of one result of PrepareTransactions. It changes speed, never a verdict.
//
// Another core has usually written the transactions. Each loop follows one level of their
// pointers and depends little on the loaded values, so the processor overlaps the misses.
func (t *Table) PrefetchKeys(transactions []Transaction) {
	p := &t.prefetcher
	p.addresses, p.requestedCount = p.addresses[:0], 0
	for i := range transactions {
		prefetchSlice(transactions[i].readHashes)
		prefetchSlice(transactions[i].adds)
	}
	for i := range transactions {
		transaction := &transactions[i]
		for _, hash := range transaction.readHashes { // Most written keys are also read.
			p.addBucket(t.points, hash)
		}
		for j := range transaction.adds {
			p.addBucket(t.adds.index, transaction.adds[j].hash)
			prefetchSlice(transaction.adds[j].state)
			prefetchSlice(transaction.adds[j].counters)
		}
		prefetchSlice(transaction.writes)
	}
	p.requestBuckets(bucketLeadCount)
}

// prefetchSpareCapacity requests the memory that later appends to buffer will write.
func prefetchSpareCapacity[T any](buffer []T) {
	const leadBytes = 512
	start := uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) + uintptr(len(buffer))*unsafe.Sizeof(buffer[0]) + leadBytes
	cpucache.PrefetchRange(start, start+128)
}

// prefetchSlice requests the start of elements. The processor itself continues a longer sequential read.
func prefetchSlice[T any](elements []T) {
	const maxBytes, cacheLineBytes = 256, 64
	if len(elements) > 0 {
		start, byteCount := uintptr(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0])
		cpucache.PrefetchRange(start&^(cacheLineBytes-1), start+min(byteCount, maxBytes))
	}
}
