package keys

import (
	"bytes"
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// classBackupRecord holds what the backup calls keep. It is backed up like any data.
	classBackupRecord = 0x05
	// classBackupProgress holds the progress of one cluster's own backup or restore.
	classBackupProgress = 0x06
)

// The second byte of a classBackupRecord key.
const (
	backupRecoverySetting = 'p'
	backupOperation       = 'o'
	backupPin             = 'n'
	backupOperationJob    = 'j'
	backupOperationFile   = 'f'
)

// The second byte of a classBackupProgress key.
const (
	backupCoordinator     = 'c'
	backupClosedChain     = 'h'
	backupSnapshotJob     = 's'
	backupSnapshotFile    = 'f'
	backupSnapshotRequest = 'q'
	backupMergeJob        = 'm'
	backupFindings        = 'a'
	backupLoss            = 'l'
	backupNodeOptions     = 'n'
	backupBoundary        = 'b'
	restoreProgress       = 'r'
	restoreCompletion     = 'd'
	restoreJob            = 'j'
)

// IsBackedUp reports whether a backup holds key. It omits the keys that describe one
// cluster's nodes, clock and load, which a restored cluster writes anew. Without
// the checkpoints, that cluster keeps every stream record for a whole retention.
func IsBackedUp(key []byte) bool {
	switch key[0] {
	case classBackupProgress, classHeartbeat, classLoad, classRunBlock:
		return false
	case classMaintenance:
		return bytes.Equal(key, TokenRetention()) || bytes.HasPrefix(key, DeferredClearPrefix()) ||
			(bytes.HasPrefix(key, JobPrefix()) && !bytes.HasPrefix(key, IndexJobPrefix(0)))
	default:
		return true
	}
}

// RecoverySettingPrefix returns the prefix of the point-in-time recovery settings of
// the present and former tables named tableName, or of all tables if it is empty.
func RecoverySettingPrefix(tableName string) []byte {
	prefix := []byte{classBackupRecord, backupRecoverySetting}
	if tableName == "" {
		return prefix
	}
	return append(append(prefix, tableName...), 0)
}

// RecoverySetting returns the key of one table's point-in-time recovery setting.
func RecoverySetting(tableName string, tableID uint32) []byte {
	return binary.BigEndian.AppendUint32(RecoverySettingPrefix(tableName), tableID)
}

// BackupOperation returns the key of an on-demand backup, a restore or an export. With an
// empty id it is the prefix of all that have the kind.
func BackupOperation(kind byte, id string) []byte {
	return append([]byte{classBackupRecord, backupOperation, kind}, id...)
}

// BackupPin returns the key under which an unfinished operation keeps its files from
// expiring. With an empty id it is the prefix of all such keys.
func BackupPin(id string) []byte { return append([]byte{classBackupRecord, backupPin}, id...) }

// BackupOperationJobPrefix returns the prefix of an operation's jobs, or of all with an empty id.
// Ids have one length.
func BackupOperationJobPrefix(id string) []byte {
	return append([]byte{classBackupRecord, backupOperationJob}, id...)
}

// BackupOperationFilePrefix returns the prefix of the rows that list the files which an operation has written.
func BackupOperationFilePrefix(id string) []byte {
	return append([]byte{classBackupRecord, backupOperationFile}, id...)
}

// BackupCoordinator returns the key of the job that runs the continuous backup.
func BackupCoordinator() []byte { return []byte{classBackupProgress, backupCoordinator} }

// ClosedBackupChain returns the key of a chain that has ended, or the prefix of all with an empty id.
func ClosedBackupChain(id string) []byte {
	return append([]byte{classBackupProgress, backupClosedChain}, id...)
}

// SnapshotJobPrefix returns the prefix of the jobs of the snapshot in progress.
func SnapshotJobPrefix() []byte { return []byte{classBackupProgress, backupSnapshotJob} }

// SnapshotFilePrefix returns the prefix of the rows that list the files of the snapshot in progress.
func SnapshotFilePrefix() []byte { return []byte{classBackupProgress, backupSnapshotFile} }

// SnapshotRequest returns the key whose presence asks the coordinator for a snapshot.
func SnapshotRequest() []byte { return []byte{classBackupProgress, backupSnapshotRequest} }

// LogMergeJobPrefix returns the prefix of the jobs that merge log files.
func LogMergeJobPrefix() []byte { return []byte{classBackupProgress, backupMergeJob} }

// BackupFindings returns the key of the damage that the audits of the backup's files have found.
func BackupFindings() []byte { return []byte{classBackupProgress, backupFindings} }

// BackupLossPrefix returns the prefix of the rows that list the times which that damage has made unrestorable.
func BackupLossPrefix() []byte { return []byte{classBackupProgress, backupLoss} }

// BackupNodeOptions returns the key of the backup options of the API nodes.
func BackupNodeOptions() []byte { return []byte{classBackupProgress, backupNodeOptions} }

// BackupBoundaryPrefix returns the prefix of the rows that map the saved seconds to versions.
func BackupBoundaryPrefix() []byte { return []byte{classBackupProgress, backupBoundary} }

// BackupBoundary returns the key of the row whose last second is unixSeconds.
func BackupBoundary(unixSeconds int64) []byte {
	return binary.BigEndian.AppendUint64(BackupBoundaryPrefix(), uint64(unixSeconds))
}

// RestoreProgress returns the key that describes the restore which created this cluster.
func RestoreProgress() []byte { return []byte{classBackupProgress, restoreProgress} }

// RestoreCompletion returns the key that is written once, when the last part of that restore has finished.
func RestoreCompletion() []byte { return []byte{classBackupProgress, restoreCompletion} }

// RestoreJobPrefix returns the prefix of the jobs of that restore.
func RestoreJobPrefix() []byte { return []byte{classBackupProgress, restoreJob} }

// AppendOrdinals appends numbers that sort in order, such as a job's part and a file's index in it.
func AppendOrdinals(prefix []byte, ordinals ...int) []byte {
	for _, ordinal := range ordinals {
		prefix = binary.BigEndian.AppendUint32(prefix, uint32(ordinal))
	}
	return prefix
}

// TokenRange returns the keys of all token records.
func TokenRange() kv.Range { return kv.PrefixRange([]byte{classToken}) }

// ChunkRange returns the keys of all tables' chunks.
func ChunkRange() kv.Range { return kv.PrefixRange([]byte{classChunk}) }

// GetItemTableID returns the table of an item's key, or 0 for a key of another class.
func GetItemTableID(key []byte) uint32 { return getOwnerID(key, classItem) }

// GetEntryIndexID returns the index of an entry's key, or 0 for a key of another class.
func GetEntryIndexID(key []byte) uint32 { return getOwnerID(key, classIndexEntry) }

func getOwnerID(key []byte, class byte) uint32 {
	if len(key) == 0 || key[0] != class {
		return 0
	}
	id, _ := binary.Uvarint(key[1:])
	return uint32(id)
}
