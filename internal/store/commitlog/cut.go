package commitlog

import (
	"bytes"
	"errors"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// sliceBuilder holds the slice of one storage node.
type sliceBuilder struct {
	mutations wire.Mutations
	// lastEntry keeps a mutation that spans several of the node's ranges from being added twice.
	lastEntry uint64
}

// cutter cuts one batch at a time into slices. Its zero value is ready, and its user holds mutex.
type cutter struct {
	mutex sync.Mutex
	// These describe the last batch. touched has the nodes with a mutation, whether or not they are targets.
	batchID wire.BatchID
	epoch   wire.Epoch
	touched []wire.NodeID
	hasFile bool // it has a large ingestion

	builders   []sliceBuilder // by NodeID
	entryCount uint64
	ranges     wire.RangeFinder
	// decompressed is reused for the batches below largeBatchBytes.
	decompressed []byte
}

// cutBatch builds the slices for targets of batch, whose mutations are in compressed.
// routing covers all storage nodes.
func (c *cutter) cutBatch(
	topology *wire.Topology, batch wire.Batch, compressed []byte, targets wire.Bitmap,
) (routing wire.Routing, err error) {
	if topology.Epoch == 0 {
		return routing, errors.New("the log node has no range map yet")
	}
	batch.Mutations, err = s2.Decode(c.decompressed, compressed)
	if err != nil {
		return routing, err
	}
	if len(batch.Mutations) < largeBatchBytes {
		c.decompressed = batch.Mutations
	}
	c.batchID, c.epoch = batch.ID, topology.Epoch
	if err := c.routeEntries(topology, &batch, targets); err != nil {
		return routing, err
	}
	routing.Epoch = topology.Epoch
	for _, id := range c.touched {
		routing.Touched.Add(int(id))
	}
	return routing, nil
}

// routeEntries fills c.touched and the builders of targets.
func (c *cutter) routeEntries(topology *wire.Topology, batch *wire.Batch, targets wire.Bitmap) error {
	if missing := int(topology.LastNodeID) + 1 - len(c.builders); missing > 0 {
		c.builders = append(c.builders, make([]sliceBuilder, missing)...)
	}
	c.touched, c.hasFile = c.touched[:0], false
	entryCountBefore := c.entryCount
	addEntry := func(members []wire.NodeID, entry []byte) {
		for _, id := range members {
			builder := &c.builders[id]
			if builder.lastEntry <= entryCountBefore {
				builder.mutations, c.touched = builder.mutations[:0], append(c.touched, id)
			}
			if builder.lastEntry != c.entryCount && targets.Contains(int(id)) {
				builder.mutations = append(builder.mutations, entry...)
			}
			builder.lastEntry = c.entryCount
		}
	}
	return visitEntries(batch, func(entry []byte, extent kv.Range) {
		c.entryCount++
		c.hasFile = c.hasFile || len(entry) >= largeBatchBytes // no other mutation is that large
		ranges := topology.Ranges[c.ranges.FindRange(topology, extent.Begin):]
		for i := 0; i < len(ranges) && (i == 0 || bytes.Compare(ranges[i].Begin, extent.End) < 0); i++ {
			addEntry(ranges[i].Replicas, entry)
			addEntry(ranges[i].Learners, entry)
		}
	})
}

// iterateSlices yields the slices of the last batch, which are valid until the next.
func (c *cutter) iterateSlices(yield func(wire.Slice) bool) {
	for _, id := range c.touched {
		mutations := c.builders[id].mutations
		if len(mutations) > 0 && !yield(wire.Slice{ID: c.batchID, Recipient: id, Epoch: c.epoch, Mutations: mutations}) {
			return
		}
	}
}
