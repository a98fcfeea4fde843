package conflict

import (
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// rangeHash stands for a range in a list of hashes. No key has it.
const rangeHash = 0

// Seed selects the hash function of keys. All transactions of a Table must be prepared with one Seed.
type Seed uint64

// Transaction is a wire.Transaction whose keys are hashed. For point keys, the
// thread that decides then reads little but the hashes.
type Transaction struct {
	*wire.Transaction
	// readHashes and writeHashes have an element for each entry of Reads and of Writes.
	readHashes, writeHashes []uint64
	// addHashes and addKeys have one for each of Adds, up to the first that names no point read in ascending order.
	addHashes                     []uint64
	addKeys                       [][]byte
	hasRangeReads, hasRangeWrites bool
}

// PrepareTransactions does the part of a verdict that needs no Table, so it may run on
// any thread. The result refers to transactions.
func (s Seed) PrepareTransactions(transactions []wire.Transaction) []Transaction {
	const typicalHashCount = 12
	prepared, hashes := make([]Transaction, len(transactions)), make([]uint64, 0, typicalHashCount*len(transactions))
	addCount := 0
	for i := range transactions {
		addCount += len(transactions[i].Adds)
	}
	addKeys, addHashes := make([][]byte, 0, addCount), make([]uint64, 0, addCount)
	for i := range transactions {
		t := &prepared[i]
		t.Transaction = &transactions[i]
		var begin, end []byte
		for reads := t.Reads; len(reads) > 0; {
			begin, end, reads = reads.DecodeNext()
			hash := s.hashEntry(begin, end)
			if len(addKeys) < len(t.Adds) && t.Adds[len(addKeys)].ReadIndex == len(hashes) && hash != rangeHash {
				addKeys, addHashes = append(addKeys, begin), append(addHashes, hash)
			}
			hashes = append(hashes, hash)
			t.hasRangeReads = t.hasRangeReads || hash == rangeHash
		}
		t.readHashes = takeElements(&hashes)
		t.addKeys, t.addHashes = takeElements(&addKeys), takeElements(&addHashes)
		for writes := t.Writes; len(writes) > 0; {
			begin, end, writes = writes.DecodeNext()
			hashes = append(hashes, s.hashEntry(begin, end))
			t.hasRangeWrites = t.hasRangeWrites || len(end) > 0
		}
		t.writeHashes = takeElements(&hashes)
	}
	return prepared
}

// takeElements returns the elements of buffer, and leaves it only its spare capacity.
func takeElements[T any](buffer *[]T) []T {
	elements := *buffer
	*buffer = elements[len(elements):]
	return elements
}

func (s Seed) hashEntry(begin, end []byte) uint64 {
	if len(end) > 0 {
		return rangeHash
	}
	return max(xxh3.HashSeed(begin, uint64(s)), rangeHash+1)
}
