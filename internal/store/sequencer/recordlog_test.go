package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestRecordLogFindsExactlyItsBatchesWhateverTheirOrder(t *testing.T) {
	const clientCount, sequenceCount, recordCount = 3, 200, 100
	random, log := rand.New(rand.NewPCG(1, 2)), newOrderRecordLog(newState())
	versions, interval := map[wire.BatchID]kv.Version{}, wire.VersionsIn(checkpointInterval/20)
	for index := range kv.Version(recordCount) {
		record := wire.OrderRecord{PreviousVersion: index * interval, Version: (index + 1) * interval}
		for position := range kv.Version(4) {
			if id := (wire.BatchID{Client: random.Uint64N(clientCount), Sequence: random.Uint64N(sequenceCount)}); versions[id] == 0 {
				versions[id] = record.PreviousVersion + 1 + position
				record.Batches = append(record.Batches, wire.OrderedBatch{ID: id, Version: versions[id]})
			}
		}
		applied := command{record: &record, encodedRecord: record.Append(nil)}
		_, applied.batchOffsets, _ = wire.DecodeIndexedRecord(applied.encodedRecord)
		log.addRecord(applied, &state{Version: record.Version})
	}
	for index := range uint64((clientCount + 1) * (sequenceCount + 1)) {
		id := wire.BatchID{Client: index % (clientCount + 1), Sequence: index / (clientCount + 1)}
		if found := log.findBatch(id); (found != nil) != (versions[id] != 0) || (found != nil && found.Version != versions[id]) {
			t.Errorf("batch %v: found %+v, expected version %d, where 0 means none", id, found, versions[id])
		}
	}
}

func TestRetainedBytesFollowTheUntrimmedRecords(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 0, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		time.Sleep(4 * verdictRetention)
		untrimmedBytes := node.GetState().RetainedBytes
		if err := c.trimOrder(node); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if actual := node.GetState().RetainedBytes; actual < untrimmedBytes/5 || actual > untrimmedBytes/2 {
			t.Errorf("%d bytes are retained after the trim, expected about a quarter of %d", actual, untrimmedBytes)
		}
	})
}
