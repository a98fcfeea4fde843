package wire

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// IdleTickInterval is the longest time between the order records of a leader.
const IdleTickInterval = 50 * time.Millisecond

// OrderedBatch is the replicated verdict on one batch.
type OrderedBatch struct {
	ID      BatchID
	Version kv.Version
	// Holders is empty if the batch has no mutations. It may also name nodes that lack the batch, and UnlistedHolder.
	Holders     []NodeID
	Routing     Routing
	Committed   Bitmap // of transaction positions
	Corrections Corrections
}

// HasCommits reports whether any transaction of b has committed. Otherwise nobody needs its mutations.
func (b *OrderedBatch) HasCommits() bool {
	return slices.ContainsFunc(b.Committed, func(bits byte) bool { return bits != 0 })
}

// OrderRecord is one step of the commit order. Reads happen only at the Version
// of a record. The order starts at version 0 with the zero Topology.
type OrderRecord struct {
	// PreviousVersion < Batches[0].Version < Batches[1].Version ... <= Version.
	PreviousVersion, Version kv.Version
	MetadataVersion          kv.Version
	// TrimVersion is durable on every replica in the range map. Batches and
	// records up to it may be deleted. It never decreases.
	TrimVersion kv.Version
	Batches     []OrderedBatch
	// Changes, if any, make the next topology epoch. They apply after Batches.
	Changes []Change
}

// Append adds r to an encoded list of records.
// Stored format: the sequencer's log holds this encoding, and the JSON of Change.
func (r *OrderRecord) Append(buffer []byte) []byte {
	buffer = appendUint(appendUint(buffer, r.PreviousVersion), r.Version)
	buffer = appendUint(appendUint(buffer, r.MetadataVersion), r.TrimVersion)
	buffer = appendUint(buffer, len(r.Batches))
	for i := range r.Batches {
		batch := &r.Batches[i]
		buffer = appendUint(appendBatchID(buffer, batch.ID), r.Version-batch.Version)
		buffer = appendBytes(appendRouting(appendUints(buffer, batch.Holders), batch.Routing), batch.Committed)
		buffer = appendCorrections(buffer, batch.Corrections)
	}
	var changes []byte
	if len(r.Changes) > 0 {
		changes, _ = json.Marshal(r.Changes) // Change has no field that can fail
	}
	return appendBytes(buffer, changes)
}

func (d *decoder) readRecordVersions() OrderRecord {
	return OrderRecord{PreviousVersion: d.readVersion(), Version: d.readVersion(), MetadataVersion: d.readVersion(), TrimVersion: d.readVersion()}
}

// DecodeRecordVersions decodes a valid record without its batches and changes.
func DecodeRecordVersions(input []byte) OrderRecord {
	return (&decoder{input: input}).readRecordVersions()
}

// DecodeOrderRecords decodes a list built with OrderRecord.Append.
func DecodeOrderRecords(input []byte) ([]OrderRecord, error) {
	d := decoder{input: input}
	var records []OrderRecord
	for d.hasMore() {
		record, err := d.readOrderRecord()
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, d.finish()
}

// DecodeOrderRecord decodes exactly one record.
func DecodeOrderRecord(input []byte) (OrderRecord, error) {
	d := decoder{input: input}
	record, err := d.readOrderRecord()
	return record, cmp.Or(err, d.finish())
}

// BatchOffset locates a batch in its encoded record.
type BatchOffset struct {
	ID     BatchID
	Offset uint32
}

// DecodeIndexedRecord is DecodeOrderRecord, but returns the offsets in input instead of record.Batches. It allocates nothing for a batch.
func DecodeIndexedRecord(input []byte) (record OrderRecord, offsets []BatchOffset, err error) {
	d := decoder{input: input}
	record = d.readRecordVersions()
	offsets = make([]BatchOffset, d.readCount())
	for i := range offsets {
		offsets[i].Offset = uint32(len(input) - len(d.input))
		offsets[i].ID = d.skipOrderedBatch()
	}
	record.Changes, err = d.readChanges()
	return record, offsets, cmp.Or(err, d.finish())
}

// DecodeOrderedBatch decodes the batch at the start of input, which belongs to the record of recordVersion.
func DecodeOrderedBatch(input []byte, recordVersion kv.Version) (OrderedBatch, error) {
	d := decoder{input: input}
	batch := d.readOrderedBatch(recordVersion)
	if d.hasFailed {
		return OrderedBatch{}, ErrMalformed
	}
	return batch, nil
}

func (d *decoder) readOrderRecord() (record OrderRecord, err error) {
	record = d.readRecordVersions()
	record.Batches = make([]OrderedBatch, d.readCount())
	for i := range record.Batches {
		record.Batches[i] = d.readOrderedBatch(record.Version)
	}
	record.Changes, err = d.readChanges()
	return record, err
}

func (d *decoder) readChanges() ([]Change, error) {
	encoded := d.readBytes()
	if len(encoded) == 0 {
		return nil, nil
	}
	var changes []Change
	err := json.Unmarshal(encoded, &changes)
	return changes, err
}

// skipOrderedBatch passes the same input as readOrderedBatch.
func (d *decoder) skipOrderedBatch() BatchID {
	id := d.readBatchID()
	d.readVersion()
	for range d.readCount() { // Holders
		d.readUint()
	}
	d.readRouting()
	d.readBytes()
	for range d.readCount() {
		d.readCorrection()
	}
	return id
}

func (d *decoder) readOrderedBatch(recordVersion kv.Version) OrderedBatch {
	return OrderedBatch{d.readBatchID(), recordVersion - d.readVersion(), readUints[NodeID](d), d.readRouting(), d.readBytes(), d.readCorrections()}
}

// A subscription ends after this time or size, whichever comes first. The
// subscriber renews it when it has room for more, which is the flow control.
const (
	SubscriptionDuration = 5 * time.Second
	SubscriptionBytes    = 4 << 20
)

// HedgeSubscriptionDuration is short, so that a voter soon loses a subscriber whose usual source works again.
const HedgeSubscriptionDuration = 250 * time.Millisecond

// SubscribeRequest asks for the committed order records that follow After.
type SubscribeRequest struct {
	After   kv.Version
	GroupID uint64
	// IsHedge selects HedgeSubscriptionDuration.
	IsHedge bool
}

// Encode returns the binary form of r.
func (r SubscribeRequest) Encode() []byte {
	return appendBool(appendUint(appendUint(nil, r.After), r.GroupID), r.IsHedge)
}

// DecodeSubscribeRequest reverses SubscribeRequest.Encode.
func DecodeSubscribeRequest(input []byte) (SubscribeRequest, error) {
	d := decoder{input: input}
	request := SubscribeRequest{d.readVersion(), d.readUint(), d.readBool()}
	return request, d.finish()
}

// SubscribeEnd is the final reply to a SubscribeRequest.
type SubscribeEnd struct {
	// IsTrimmed means that After is below the trim version, so the subscriber
	// cannot catch up from the log.
	IsTrimmed bool
}

// Encode returns the binary form of e.
func (e SubscribeEnd) Encode() []byte { return appendBool(nil, e.IsTrimmed) }

// DecodeSubscribeEnd reverses SubscribeEnd.Encode.
func DecodeSubscribeEnd(input []byte) (SubscribeEnd, error) {
	d := decoder{input: input}
	end := SubscribeEnd{d.readBool()}
	return end, d.finish()
}
