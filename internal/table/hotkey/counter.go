package hotkey

import "sync"

// maxCountedPartitions bounds a WriteCounter. A hot item is among the first to be counted.
const maxCountedPartitions = 256

// Partition identifies a partition key value without holding it.
type Partition struct {
	TableID uint32
	Hash    uint64
}

// WriteCounter counts a kind of writes by partition, for the cluster's status.
// The zero WriteCounter is ready to use. It is safe for concurrent use.
type WriteCounter struct {
	mutex  sync.Mutex
	counts map[Partition]int
}

// AddWrites counts writeCount writes to partition.
func (c *WriteCounter) AddWrites(partition Partition, writeCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[Partition]int{}
	}
	if len(c.counts) < maxCountedPartitions || c.counts[partition] > 0 {
		c.counts[partition] += writeCount
	}
}

// TakeCounts returns the counts since its last call.
func (c *WriteCounter) TakeCounts() map[Partition]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := c.counts
	c.counts = nil
	return counts
}
