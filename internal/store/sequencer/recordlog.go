package sequencer

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// verdictRetention is the least age of a dropped order record.
	verdictRetention   = 40 * time.Second
	checkpointInterval = 10 * time.Second
	// These estimate the memory of a record's Raft entry, and of a batch's index entry.
	recordOverheadBytes = 200
	batchOverheadBytes  = 40
	// blockBytes is the usual size of a block, which is the unit of reading records from the disk.
	blockBytes = 2 << 20
)

// orderRecordLog indexes the applied order records that are still in the log. The oldest may be only on the disk.
type orderRecordLog struct {
	// blockStarts partitions the entries from the snapshot to memoryStart, which are only on the disk.
	blockStarts []checkpoint
	// Every record after memoryStart is in records.
	memoryStart checkpoint
	records     []storedRecord
	// periods partitions the records. The last one is open and has no checkpoint.
	periods []period
	// termStarts has the first entry of each term, from the snapshot on.
	termStarts []membership.LogPosition
	// totalBytes estimates the size of all records that were ever added. lastBlockBytes is its value at the last block's start.
	totalBytes, lastBlockBytes int64
}

// checkpoint is the state after an order record or at a snapshot, and orderRecordLog.totalBytes then.
type checkpoint struct {
	state
	totalBytes int64
}

type storedRecord struct {
	previousVersion, version kv.Version
	wallTimeMicros           int64
	clockOffset              time.Duration
	encoded                  []byte
}

// newStoredRecord returns the record of applied, which resulted in current.
func newStoredRecord(applied command, current *state) storedRecord {
	record := applied.record
	return storedRecord{
		record.PreviousVersion, record.Version, current.WallTimeMicros, current.getWallTime().Sub(current.getClockTime()), applied.encodedRecord,
	}
}

// batchLocation lets a duplicate be answered without decoding the other batches of its record.
type batchLocation struct {
	sequence      uint64
	recordVersion kv.Version
	offset        uint32
}

// clientBatches holds those of one client. A new batch usually follows them all,
// so its search reads no location, which would have left the CPU cache.
type clientBatches struct {
	// locations is sorted by sequence, and has none above maxSequence.
	locations   []batchLocation
	maxSequence uint64
}

// searchSequence returns the index in b.locations at which sequence is, or belongs.
func (b clientBatches) searchSequence(sequence uint64) (index int, isFound bool) {
	if sequence > b.maxSequence {
		return len(b.locations), false
	}
	return slices.BinarySearchFunc(b.locations, sequence, func(at batchLocation, sequence uint64) int { return cmp.Compare(at.sequence, sequence) })
}

func (b clientBatches) addLocation(at batchLocation) clientBatches {
	index, _ := b.searchSequence(at.sequence)
	return clientBatches{slices.Insert(b.locations, index, at), max(b.maxSequence, at.sequence)}
}

// period is the unit of compaction.
type period struct {
	batchesByClient map[uint64]clientBatches
	startVersion    kv.Version
	checkpoint      checkpoint // at the end of the period
	// blockStarts has those after the period's start and before its end.
	blockStarts []checkpoint
}

func newOrderRecordLog(base state) orderRecordLog {
	l := orderRecordLog{memoryStart: checkpoint{state: base}, termStarts: []membership.LogPosition{{Term: base.Term, Index: base.Index}}}
	l.startPeriod(base.Version)
	return l
}

// getBlockStart returns the start of the block at index, or memoryStart after the last block. Index 0 is the snapshot.
func (l *orderRecordLog) getBlockStart(index int) *checkpoint {
	if index < len(l.blockStarts) {
		return &l.blockStarts[index]
	}
	return &l.memoryStart
}

func (l *orderRecordLog) getRetainedBytes() int64 {
	return l.totalBytes - l.getBlockStart(0).totalBytes
}

func (l *orderRecordLog) addTerm(entry *raftpb.Entry) {
	if entry.GetTerm() != l.termStarts[len(l.termStarts)-1].Term {
		l.termStarts = append(l.termStarts, membership.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()})
	}
}

// searchTerm returns the position in l.termStarts of the term of the applied entry at index, which must not precede the snapshot.
func (l *orderRecordLog) searchTerm(index uint64) int {
	return sort.Search(len(l.termStarts), func(i int) bool { return l.termStarts[i].Index > index }) - 1
}

func (l *orderRecordLog) startPeriod(version kv.Version) {
	l.periods = append(l.periods, period{batchesByClient: map[uint64]clientBatches{}, startVersion: version})
}

// addRecord adds the record of applied, which resulted in current.
func (l *orderRecordLog) addRecord(applied command, current *state) {
	record, open := applied.record, &l.periods[len(l.periods)-1]
	l.records = append(l.records, newStoredRecord(applied, current))
	l.totalBytes += int64(len(applied.encodedRecord) + recordOverheadBytes + len(applied.batchOffsets)*batchOverheadBytes)
	for _, batch := range applied.batchOffsets {
		at := batchLocation{batch.ID.Sequence, record.Version, batch.Offset}
		open.batchesByClient[batch.ID.Client] = open.batchesByClient[batch.ID.Client].addLocation(at)
	}
	if record.Version-open.startVersion >= wire.VersionsIn(checkpointInterval) {
		open.checkpoint = checkpoint{*current, l.totalBytes}
		l.startPeriod(record.Version)
	} else if l.totalBytes-l.lastBlockBytes >= blockBytes {
		open.blockStarts, l.lastBlockBytes = append(open.blockStarts, checkpoint{*current, l.totalBytes}), l.totalBytes
	}
}

// selectRecordsAfter returns those of the sorted records with a version above version.
func selectRecordsAfter(records []storedRecord, version kv.Version) []storedRecord {
	return records[sort.Search(len(records), func(i int) bool { return records[i].version > version }):]
}

// findBatch returns the verdict on the batch with id, or nil.
func (l *orderRecordLog) findBatch(id wire.BatchID) *wire.OrderedBatch {
	for i := range l.periods {
		batches := l.periods[i].batchesByClient[id.Client]
		if index, isFound := batches.searchSequence(id.Sequence); isFound {
			at := batches.locations[index]
			encoded := selectRecordsAfter(l.records, at.recordVersion-1)[0].encoded
			batch, _ := wire.DecodeOrderedBatch(encoded[at.offset:], at.recordVersion) // it was decoded when applied
			return &batch
		}
	}
	return nil
}

// getVerdictLimit returns the version up to which no resubmitted batch can need a record.
func getVerdictLimit(current *state) kv.Version {
	return current.Version - min(current.Version, wire.VersionsIn(verdictRetention))
}

// compact drops the blocks and periods up to trimVersion that no resubmitted batch can need.
// It returns the state at the end of the last one, or nil.
func (l *orderRecordLog) compact(current *state, trimVersion kv.Version) *state {
	limit, previousIndex := min(trimVersion, getVerdictLimit(current)), l.getBlockStart(0).Index
	for len(l.blockStarts) > 0 && l.getBlockStart(1).Version <= limit {
		l.blockStarts[0] = checkpoint{} // releases its topology
		l.blockStarts = l.blockStarts[1:]
	}
	l.dropPeriods(func(first *period) bool { return first.checkpoint.Version <= limit })
	base := l.getBlockStart(0)
	if base.Index == previousIndex {
		return nil
	}
	l.termStarts = l.termStarts[l.searchTerm(base.Index):]
	return &base.state
}

// needsEviction reports whether the records in memory exceed maxBytes, and no resubmitted batch can need the first period.
func (l *orderRecordLog) needsEviction(current *state, maxBytes int64) bool {
	return l.totalBytes-l.memoryStart.totalBytes > maxBytes && len(l.periods) > 1 && l.periods[0].checkpoint.Version <= getVerdictLimit(current)
}

// evictPeriods turns periods up to syncedIndex into blocks, until the memory has at most maxBytes.
func (l *orderRecordLog) evictPeriods(current *state, syncedIndex uint64, maxBytes int64) {
	starts, previousIndex := []checkpoint{l.memoryStart}, l.memoryStart.Index
	l.dropPeriods(func(first *period) bool {
		isEvicted := l.needsEviction(current, maxBytes) && first.checkpoint.Index <= syncedIndex
		if isEvicted {
			starts = append(starts, first.blockStarts...)
		}
		return isEvicted
	})
	if l.memoryStart.Index != previousIndex {
		l.blockStarts = append(l.blockStarts, starts...)
	}
}

// dropPeriods advances l.memoryStart past the first closed periods, as long as isDropped accepts them.
func (l *orderRecordLog) dropPeriods(isDropped func(first *period) bool) {
	previousIndex := l.memoryStart.Index
	for len(l.periods) > 1 && isDropped(&l.periods[0]) {
		l.memoryStart, l.periods[0] = l.periods[0].checkpoint, period{}
		l.periods = l.periods[1:]
	}
	if l.memoryStart.Index != previousIndex {
		l.records = slices.Clone(selectRecordsAfter(l.records, l.memoryStart.Version))
	}
}
