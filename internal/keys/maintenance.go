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
	maintenanceBackfill      = 'b'
	maintenanceCheckpoint    = 'c'
	maintenanceDeferredClear = 'd'
	maintenanceLease         = 'l'
	maintenanceLoadSample    = 's'
	maintenanceTokenCursor   = 't'
)

// Lease returns the key of the named lease. With an empty name it is the prefix
// of all leases.
func Lease(name string) []byte {
	return append([]byte{classMaintenance, maintenanceLease}, name...)
}

// BackfillPrefix returns the prefix of the backfill cursors of an index.
func BackfillPrefix(indexID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{classMaintenance, maintenanceBackfill}, indexID)
}

// BackfillCursor returns the key of the cursor of one segment of a backfill.
func BackfillCursor(indexID uint32, segment uint8) []byte {
	return append(BackfillPrefix(indexID), segment)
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

// LoadSample returns the key of the load sample of the stream record at position.
func LoadSample(position [StreamPositionSize]byte) []byte {
	return append([]byte{classMaintenance, maintenanceLoadSample}, position[:]...)
}

// TokenExpiryCursor returns the key of the cursor of token expiry.
func TokenExpiryCursor() []byte {
	return []byte{classMaintenance, maintenanceTokenCursor}
}
