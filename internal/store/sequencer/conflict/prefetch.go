package conflict

// prefetcher loads memory in loops that have no branch on a loaded value, so that the processor
// overlaps the cache misses. Another core has usually written the transactions, so they miss too.
type prefetcher struct {
	readHashes, addHashes []uint64
	sum                   uint64 // keeps the compiler from removing the loads
}

// PrefetchKeys brings what Decide needs for transactions into the CPU cache.
// It changes speed, never a verdict.
func (t *Table) PrefetchKeys(transactions []Transaction) {
	p := &t.prefetcher
	p.readHashes, p.addHashes = p.readHashes[:0], p.addHashes[:0]
	var sum uint64
	for i := range transactions {
		sum += uint64(transactions[i].ReadVersion) + uint64(len(transactions[i].Adds)+len(transactions[i].addKeys))
	}
	for i := range transactions {
		p.readHashes = append(p.readHashes, transactions[i].readHashes...) // Most written keys are also read.
		p.addHashes = append(p.addHashes, transactions[i].addHashes...)
	}
	sum += t.points.loadBuckets(p.readHashes) + t.adds.index.loadBuckets(p.addHashes)
	for i := range transactions {
		transaction := &transactions[i]
		sum += loadBytes(transaction.Writes)
		for j, key := range transaction.addKeys {
			sum += loadBytes(key) + uint64(len(transaction.Adds[j].Shape)+len(transaction.Adds[j].Constants))
		}
	}
	for i := range transactions {
		for j := range transactions[i].Adds {
			add := &transactions[i].Adds[j]
			sum += loadBytes(add.Constants)
			if len(add.Counters) > 0 {
				sum += uint64(add.Counters[0].Max)
			}
		}
	}
	p.sum += sum
}

func (x *hashIndex) loadBuckets(hashes []uint64) (sum uint64) {
	for _, hash := range hashes {
		sum += x.shards[hash%shardCount].getBucket(getFingerprint(hash))[0]
	}
	return sum
}

// loadBytes loads the first, middle and last cache lines of data.
func loadBytes(data []byte) uint64 {
	if len(data) == 0 {
		return 0
	}
	return uint64(data[0] + data[len(data)/2] + data[len(data)-1])
}
