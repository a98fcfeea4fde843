package conflict

import (
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// rangeHash stands for a range in a list of hashes. No key has it.
const rangeHash = 0

// Seed selects the hash function of keys. All transactions of a Table must be prepared with one Seed.
type Seed uint64

// Transaction has what Decide needs of a wire.Transaction. The thread that decides must fetch
// each cache line from the core that decoded it, so a batch's data is packed into a few arrays.
type Transaction struct {
	readVersion   kv.Version
	reservationID uint64
	// readHashes and writeHashes have an element for each entry of Reads and of Writes.
	readHashes, writeHashes []uint64
	writes                  wire.Conflicts
	// adds has an element for each of Adds, up to the first that names no point read in ascending order.
	adds []preparedAdd
	// source is needed only for ranges and reservations.
	source *wire.Transaction

	ChangesMetadata                              bool
	isReservation, hasRangeReads, hasRangeWrites bool
}

type preparedAdd struct {
	hash      uint64
	state     addState // checkAdd completes it
	counters  []kv.Counter
	readIndex int32
	isWrite   bool
}

// PrepareTransactions does the part of a verdict that needs no Table, so it may run on
// any thread. The result refers to transactions.
func (s Seed) PrepareTransactions(transactions []wire.Transaction) []Transaction {
	const typicalHashCount, typicalKeyBytes = 12, 32
	var addCount, byteCount int
	for i := range transactions {
		addCount, byteCount = addCount+len(transactions[i].Adds), byteCount+len(transactions[i].Writes)
		for j := range transactions[i].Adds {
			byteCount += typicalKeyBytes + measureAddState(nil, &transactions[i].Adds[j])
		}
	}
	prepared, hashes := make([]Transaction, len(transactions)), make([]uint64, 0, typicalHashCount*len(transactions))
	adds, data := make([]preparedAdd, 0, addCount), make([]byte, 0, byteCount)
	for i := range transactions {
		source, t := &transactions[i], &prepared[i]
		t.source, t.readVersion, t.reservationID = source, source.ReadVersion, source.ReservationID
		t.ChangesMetadata, t.isReservation = source.ChangesMetadata, source.IsReservation
		var begin, end []byte
		for reads := source.Reads; len(reads) > 0; {
			begin, end, reads = reads.DecodeNext()
			hash := s.hashEntry(begin, end)
			if len(adds) < len(source.Adds) && source.Adds[len(adds)].ReadIndex == len(hashes) && hash != rangeHash {
				add := &source.Adds[len(adds)]
				data = appendAddState(data, begin, add)
				adds = append(adds, preparedAdd{hash, takeElements(&data), add.Counters, int32(len(hashes)), add.IsWrite()})
			}
			hashes = append(hashes, hash)
			t.hasRangeReads = t.hasRangeReads || hash == rangeHash
		}
		t.readHashes, t.adds = takeElements(&hashes), takeElements(&adds)
		for writes := source.Writes; len(writes) > 0; {
			begin, end, writes = writes.DecodeNext()
			hashes = append(hashes, s.hashEntry(begin, end))
			t.hasRangeWrites = t.hasRangeWrites || len(end) > 0
		}
		data = append(data, source.Writes...)
		t.writeHashes, t.writes = takeElements(&hashes), takeElements(&data)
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
