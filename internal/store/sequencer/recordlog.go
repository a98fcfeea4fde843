package sequencer

import (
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
	batchOverheadBytes  = 60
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
	encoded                  []byte
}

// batchLocation lets a duplicate be answered without decoding the other batches of its record.
type batchLocation struct {
	recordVersion kv.Version
	offset        uint32
}

// period is the unit of compaction.
type period struct {
	batches      map[wire.BatchID]batchLocation
	startVersion kv.Version
	checkpoint   state // at the end of the period
	byteCount    int64
}

func newOrderRecordLog(baseVersion kv.Version) orderRecordLog {
	l := orderRecordLog{baseVersion: baseVersion}
	l.startPeriod(baseVersion)
	return l
}

func (l *orderRecordLog) startPeriod(version kv.Version) {
	l.periods = append(l.periods, period{batches: map[wire.BatchID]batchLocation{}, startVersion: version})
}

// addRecord adds the record of applied, which resulted in current.
func (l *orderRecordLog) addRecord(applied command, current *state) {
	record, open := applied.record, &l.periods[len(l.periods)-1]
	l.records = append(l.records, storedRecord{record.PreviousVersion, record.Version, current.WallTimeMicros, applied.encodedRecord})
	byteCount := int64(len(applied.encodedRecord) + recordOverheadBytes + len(record.Batches)*batchOverheadBytes)
	open.byteCount += byteCount
	l.retainedBytes += byteCount
	for i := range record.Batches {
		open.batches[record.Batches[i].ID] = batchLocation{record.Version, applied.batchOffsets[i]}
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
		if at, isFound := l.periods[i].batches[id]; isFound {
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
