package sequencer

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// verdictRetention is the least age of a dropped order record.
	verdictRetention   = 40 * time.Second
	checkpointInterval = 10 * time.Second
	// These estimate the memory of a record's Raft entry, and of a batch's index entry.
	recordOverheadBytes = 200
	batchOverheadBytes  = 40
)

// orderRecordLog indexes the applied order records that are still in the log.
type orderRecordLog struct {
	// baseVersion is the version of the snapshot. Every later record is in records.
	baseVersion kv.Version
	records     []storedRecord
	// periods partitions the records. The last one is open and has no checkpoint.
	periods []period
	// retainedBytes estimates the memory of all records.
	retainedBytes int64
}

type storedRecord struct {
	previousVersion, version kv.Version
	wallTimeMicros           int64
	clockOffset              time.Duration
	encoded                  []byte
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
	checkpoint      state // at the end of the period
	byteCount       int64
}

func newOrderRecordLog(baseVersion kv.Version) orderRecordLog {
	l := orderRecordLog{baseVersion: baseVersion}
	l.startPeriod(baseVersion)
	return l
}

func (l *orderRecordLog) startPeriod(version kv.Version) {
	l.periods = append(l.periods, period{batchesByClient: map[uint64]clientBatches{}, startVersion: version})
}

// addRecord adds the record of applied, which resulted in current.
func (l *orderRecordLog) addRecord(applied command, current *state) {
	record, open := applied.record, &l.periods[len(l.periods)-1]
	l.records = append(l.records, storedRecord{
		record.PreviousVersion, record.Version, current.WallTimeMicros, current.getWallTime().Sub(current.getClockTime()), applied.encodedRecord,
	})
	byteCount := int64(len(applied.encodedRecord) + recordOverheadBytes + len(applied.batchOffsets)*batchOverheadBytes)
	open.byteCount += byteCount
	l.retainedBytes += byteCount
	for _, batch := range applied.batchOffsets {
		at := batchLocation{batch.ID.Sequence, record.Version, batch.Offset}
		open.batchesByClient[batch.ID.Client] = open.batchesByClient[batch.ID.Client].addLocation(at)
	}
	if record.Version-open.startVersion >= wire.VersionsIn(checkpointInterval) {
		open.checkpoint = *current
		l.startPeriod(record.Version)
	}
}

// getRecordsAfter returns the records with a version above version.
func (l *orderRecordLog) getRecordsAfter(version kv.Version) []storedRecord {
	return l.records[sort.Search(len(l.records), func(i int) bool { return l.records[i].version > version }):]
}

// findBatch returns the verdict on the batch with id, or nil.
func (l *orderRecordLog) findBatch(id wire.BatchID) *wire.OrderedBatch {
	for i := range l.periods {
		batches := l.periods[i].batchesByClient[id.Client]
		if index, isFound := batches.searchSequence(id.Sequence); isFound {
			at := batches.locations[index]
			encoded := l.getRecordsAfter(at.recordVersion - 1)[0].encoded
			batch, _ := wire.DecodeOrderedBatch(encoded[at.offset:], at.recordVersion) // it was decoded when applied
			return &batch
		}
	}
	return nil
}

// compact drops the periods up to trimVersion that no resubmitted batch can need.
// It returns the state at the end of the last one, or nil.
func (l *orderRecordLog) compact(current *state, trimVersion kv.Version) *state {
	limit := min(trimVersion, current.Version-min(current.Version, wire.VersionsIn(verdictRetention)))
	var base *state
	for len(l.periods) > 1 && l.periods[0].checkpoint.Version <= limit {
		base = new(l.periods[0].checkpoint)
		l.retainedBytes -= l.periods[0].byteCount
		l.periods = slices.Delete(l.periods, 0, 1)
	}
	if base != nil {
		l.baseVersion, l.records = base.Version, slices.Clone(l.getRecordsAfter(base.Version))
	}
	return base
}
