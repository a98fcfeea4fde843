package sequencer

import (
	"slices"
	"sort"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// maxBatchLifetime bounds how far a batch's expiry is ahead of its version.
	maxBatchLifetime = 2 * kv.TransactionLifetime
	// verdictRetention is the least age of a dropped order record.
	verdictRetention   = 40 * time.Second
	checkpointInterval = 10 * time.Second
	// These estimate the memory of a record's Raft entry, and of a batch's index entry.
	recordOverheadBytes = 200
	batchOverheadBytes  = 50
)

// history indexes the applied order records that are still in the log.
type history struct {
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

// period is the unit of compaction.
type period struct {
	batchVersions map[wire.BatchID]kv.Version
	startVersion  kv.Version
	checkpoint    state // at the end of the period
	byteCount     int64
}

func newHistory(baseVersion kv.Version) history {
	h := history{baseVersion: baseVersion}
	h.startPeriod(baseVersion)
	return h
}

func (h *history) startPeriod(version kv.Version) {
	h.periods = append(h.periods, period{batchVersions: map[wire.BatchID]kv.Version{}, startVersion: version})
}

// addRecord adds the record of applied, which resulted in current.
func (h *history) addRecord(applied command, current *state) {
	record, open := applied.record, &h.periods[len(h.periods)-1]
	h.records = append(h.records, storedRecord{record.PreviousVersion, record.Version, current.WallTimeMicros, applied.encodedRecord})
	byteCount := int64(len(applied.encodedRecord) + recordOverheadBytes + len(record.Batches)*batchOverheadBytes)
	open.byteCount += byteCount
	h.retainedBytes += byteCount
	for i := range record.Batches {
		open.batchVersions[record.Batches[i].ID] = record.Batches[i].Version
	}
	if record.Version-open.startVersion >= wire.VersionsIn(checkpointInterval) {
		open.checkpoint = *current
		h.startPeriod(record.Version)
	}
}

// getRecordsAfter returns the records with a version above version.
func (h *history) getRecordsAfter(version kv.Version) []storedRecord {
	return h.records[sort.Search(len(h.records), func(i int) bool { return h.records[i].version > version }):]
}

// findBatch returns the verdict on the batch with id, or nil.
func (h *history) findBatch(id wire.BatchID) *wire.OrderedBatch {
	for i := range h.periods {
		if version, isFound := h.periods[i].batchVersions[id]; isFound {
			record, _ := decodeRecord(h.getRecordsAfter(version - 1)[0].encoded) // it was decoded when applied
			return &record.Batches[slices.IndexFunc(record.Batches, func(batch wire.OrderedBatch) bool { return batch.ID == id })]
		}
	}
	return nil
}

// compact drops the periods up to trimVersion that no resubmitted batch can need.
// It returns the state at the end of the last one, or nil.
func (h *history) compact(current *state, trimVersion kv.Version) *state {
	limit := min(trimVersion, current.Version-min(current.Version, wire.VersionsIn(verdictRetention)))
	var base *state
	for len(h.periods) > 1 && h.periods[0].checkpoint.Version <= limit {
		base = new(h.periods[0].checkpoint)
		h.retainedBytes -= h.periods[0].byteCount
		h.periods = slices.Delete(h.periods, 0, 1)
	}
	if base != nil {
		h.baseVersion, h.records = base.Version, slices.Clone(h.getRecordsAfter(base.Version))
	}
	return base
}
