package table

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

const (
	maxBatchGetSize = 16 << 20
	// These bound the JSON of the items, which may be 48 times their size. The
	// first is above any one item and a full batch of binaries. A transaction cannot
	// be cut, so only long numbers take it to the second.
	maxBatchGetJSONSize    = 24 << 20
	maxTransactGetJSONSize = 40 << 20
	// chunkReadAheadSize bounds the chunks read beyond the item that is needed next.
	chunkReadAheadSize = 1 << 20
)

// Read executes a GetItem, BatchGetItem or TransactGetItems on one snapshot.
func (s *Service) Read(ctx context.Context, request *ReadRequest) (response ReadResponse, err error) {
	err = kv.ReadSnapshot(ctx, s.store, func(snapshot *kv.Snapshot) error {
		targets, err := s.bindGets(ctx, snapshot.At, request)
		if err != nil {
			return err
		}
		images, err := readHeads(ctx, snapshot, targets)
		if err == nil {
			response, err = s.buildReadResponse(ctx, snapshot.At.Version, request, images)
		}
		return err
	})
	return response, ConvertError(err)
}

func (s *Service) bindGets(ctx context.Context, at kv.ReadVersion, request *ReadRequest) ([]target, error) {
	isTransaction := request.Operation == TransactGetItems
	targets := make([]target, 0, len(request.Gets))
	arena := keys.NewArena(len(request.Gets))
	for i := range request.Gets {
		get := &request.Gets[i]
		table, err := s.catalog.Get(ctx, at, get.TableName)
		if err == nil {
			err = validateKey(table, get.Key)
		}
		if err == nil {
			targets, err = appendTarget(targets, &arena, table, get.Key, isTransaction)
		}
		if err != nil && isTransaction {
			err = cancelOnKeyTypeError(err, i, len(request.Gets))
		}
		if err != nil {
			return nil, err
		}
	}
	return targets, nil
}

// readHeads returns the image of each target, without reading chunks.
func readHeads(ctx context.Context, snapshot *kv.Snapshot, targets []target) ([]record.Image, error) {
	itemKeys := make([][]byte, len(targets))
	for i := range targets {
		itemKeys[i] = targets[i].key
	}
	heads, err := snapshot.Get(ctx, itemKeys)
	if err != nil {
		return nil, err
	}
	images := make([]record.Image, len(targets))
	for i, head := range heads {
		stored, err := record.Decode(targets[i].table, itemKeys[i], head)
		if err != nil {
			return nil, err
		}
		images[i] = stored.Image
	}
	return images, nil
}

// loadFirstImage returns the item of images[0]. If that takes a store read, the
// read also covers the next images, up to chunkReadAheadSize. So a response that
// ends at a size limit reads few chunks beyond it.
func (s *Service) loadFirstImage(ctx context.Context, version kv.Version, images []record.Image) (item.Item, error) {
	if images[0].Item != nil || !images[0].Exists() {
		return images[0].Item, nil
	}
	var unloaded []*record.Image
	for i, size := 0, 0; i < len(images) && size < chunkReadAheadSize; i++ {
		unloaded = appendIfUnloaded(unloaded, &images[i])
		size += images[i].GetChunkCount() * int(s.config.ChunkSize)
	}
	err := record.Load(ctx, s.store, version, unloaded...)
	return images[0].Item, err
}

func (s *Service) buildReadResponse(ctx context.Context, version kv.Version, request *ReadRequest, images []record.Image) (ReadResponse, error) {
	response := ReadResponse{Items: make([]item.Item, 0, len(images))}
	for i := range images {
		if images[i].NeedsLoad() && projectsOnlyHead(request.Gets[i].Projection, &images[i]) {
			images[i].SkipChunks()
		}
	}
	responseSize := 0
	for i := range images {
		get := &request.Gets[i]
		stored, err := s.loadFirstImage(ctx, version, images[i:])
		if err != nil {
			return ReadResponse{}, err
		}
		projected := get.Projection.Apply(stored)
		if request.Operation != GetItem {
			responseSize += projected.Size()
		}
		if request.Operation == TransactGetItems && responseSize > maxTransactionPayloadSize {
			return ReadResponse{}, item.ValidationErrorf("Transaction response size cannot exceed 4MB")
		}
		jsonSize := response.JSONSize + projected.MeasureJSON()
		if request.Operation == TransactGetItems && jsonSize > maxTransactGetJSONSize {
			return ReadResponse{}, item.ValidationErrorf("Transaction response size cannot exceed %d bytes of JSON, with numbers written in full", maxTransactGetJSONSize)
		}
		if request.Operation == BatchGetItem && (responseSize > maxBatchGetSize || jsonSize > maxBatchGetJSONSize) {
			break
		}
		response.JSONSize = jsonSize
		response.Items = append(response.Items, projected)
		if request.ReturnCapacity != CapacityNone {
			units := countReadUnits(stored.Size(), get.ConsistentRead)
			if request.Operation == TransactGetItems {
				units = transactionUnitFactor * countReadUnits(stored.Size(), true)
			}
			ensureCapacityEntry(&response.Capacity, get.TableName, false).TableUnits += units
		}
	}
	return response, nil
}
