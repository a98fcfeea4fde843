package keys

import (
	"encoding/binary"
	"time"
)

// classMaintenance is the first byte of every key that holds the state of
// background work.
const classMaintenance = 0x02

// The second byte of a maintenance key.
const (
	maintenanceCheckpoint    = 'c'
	maintenanceDeferredClear = 'd'
	maintenanceJob           = 'j'
	maintenanceRetention     = 'r'
	maintenanceLoadSample    = 's'
	maintenanceTokenClock    = 't'
	maintenanceConsumer      = 'u'
)

// JobPrefix returns the prefix of all background jobs.
func JobPrefix() []byte {
	return []byte{classMaintenance, maintenanceJob}
}

// IndexJobPrefix returns the prefix of the jobs that work on one index.
func IndexJobPrefix(indexID uint32) []byte {
	return binary.BigEndian.AppendUint32(JobPrefix(), indexID)
}

// Job returns the key of a job's cursor and lease.
func Job(indexID uint32, kind, segment uint8) []byte {
	return append(IndexJobPrefix(indexID), kind, segment)
}

// Checkpoint returns the key of the version that the store had at storeTime.
func Checkpoint(storeTime time.Duration) []byte {
	return binary.BigEndian.AppendUint64([]byte{classMaintenance, maintenanceCheckpoint}, uint64(max(storeTime, 0)))
}

// DeferredClearPrefix returns the prefix of the queue of key ranges that await
// deletion. A versionstamp and the range's first key follow it.
func DeferredClearPrefix() []byte {
	return []byte{classMaintenance, maintenanceDeferredClear}
}

// StreamRetentionPrefix returns the prefix of the retentions that API nodes have announced.
func StreamRetentionPrefix() []byte {
	return []byte{classMaintenance, maintenanceRetention}
}

// StreamRetention returns the key under which API nodes announce retention.
func StreamRetention(retention time.Duration) []byte {
	return binary.BigEndian.AppendUint64(StreamRetentionPrefix(), uint64(retention))
}

// StreamConsumerPrefix returns the prefix of the records of the streams' consumers.
func StreamConsumerPrefix() []byte { return []byte{classMaintenance, maintenanceConsumer} }

// StreamConsumer returns the key that records the reads of one stream by one access key.
func StreamConsumer(streamID uint32, accessKeyID string) []byte {
	return append(binary.BigEndian.AppendUint32(StreamConsumerPrefix(), streamID), accessKeyID...)
}

// LoadSample returns the key of the load sample of the stream record at position.
func LoadSample(position [StreamPositionSize]byte) []byte {
	return append([]byte{classMaintenance, maintenanceLoadSample}, position[:]...)
}

// TokenRetention returns the key of the wall times of the tokens' time buckets.
func TokenRetention() []byte {
	return []byte{classMaintenance, maintenanceTokenClock}
}
