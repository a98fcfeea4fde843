package conflict

import (
	"unsafe"

	"github.com/beacon-ledger/lamina/internal/platform/cpucache"
)

// prefetcher gathers addresses, and requests them in one call. The processor overlaps
// the TLB misses of consecutive requests, but hardly those that have other work between them.
type prefetcher struct{ addresses []uintptr }

// addBucket tolerates a resize of index before the use, since a stale address is harmless.
func (p *prefetcher) addBucket(index *hashIndex, hash uint64) {
	found := index.shards[hash%shardCount].getBucket(getFingerprint(hash))
	p.addresses = append(p.addresses, uintptr(unsafe.Pointer(found)))
}

// addSliceStart adds the first cache lines of elements. The processor itself continues a longer sequential read.
func addSliceStart[T any](p *prefetcher, elements []T) {
	const maxBytes, cacheLineBytes = 256, 64
	if len(elements) == 0 {
		return
	}
	start := uintptr(unsafe.Pointer(&elements[0]))
	end := start + min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxBytes)
	for address := start &^ (cacheLineBytes - 1); address < end; address += cacheLineBytes {
		p.addresses = append(p.addresses, address)
	}
}

func (p *prefetcher) requestAddresses() {
	cpucache.PrefetchAddresses(p.addresses)
	p.addresses = p.addresses[:0]
}

// PrefetchKeys brings what Decide needs for transactions into the CPU cache.
// They should be decided next. It changes speed, never a verdict.
//
// Another core has usually written the transactions. Each loop follows one level of their
// pointers and depends little on the loaded values, so the processor overlaps the misses.
func (t *Table) PrefetchKeys(transactions []Transaction) {
	p := &t.prefetcher
	for i := range transactions {
		addSliceStart(p, transactions[i].readHashes)
		addSliceStart(p, transactions[i].adds)
	}
	p.requestAddresses()
	for i := range transactions {
		transaction := &transactions[i]
		for _, hash := range transaction.readHashes { // Most written keys are also read.
			p.addBucket(t.points, hash)
		}
		for j := range transaction.adds {
			p.addBucket(t.adds.index, transaction.adds[j].hash)
			addSliceStart(p, transaction.adds[j].data)
		}
		addSliceStart(p, transaction.writes)
	}
	p.requestAddresses()
	for i := range transactions {
		for j := range transactions[i].adds {
			state := t.adds.locateState(transactions[i].adds[j].hash)
			addSliceStart(p, state[:min(len(state), typicalStateSize)])
		}
	}
	p.requestAddresses()
}

// prefetchSpareCapacity requests the memory that later appends to buffer will write.
func prefetchSpareCapacity[T any](buffer []T) {
	const leadBytes = 512
	start := uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) + uintptr(len(buffer))*unsafe.Sizeof(buffer[0]) + leadBytes
	cpucache.PrefetchRange(start, start+128)
}
