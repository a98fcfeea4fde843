package table

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

const (
	maxBatchGetSize = 16 << 20
	// chunkReadAheadSize bounds the chunks read beyond the item that is needed next.
	chunkReadAheadSize = 1 << 20
)

// readSnapshot calls read with a fresh version, again if that becomes too old.
func (s *Service) readSnapshot(ctx context.Context, read func(at kv.ReadVersion) error) error {
	for {
		at, err := s.store.GetReadVersion(ctx)
		if err != nil {
			return err
		}
		if err = read(at); !errors.Is(err, kv.ErrVersionTooOld) || ctx.Err() != nil {
			return err
		}
	}
}

// Read executes a GetItem, BatchGetItem or TransactGetItems on one snapshot.
func (s *Service) Read(ctx context.Context, request *ReadRequest) (response ReadResponse, err error) {
	err = s.readSnapshot(ctx, func(at kv.ReadVersion) error {
		targets, err := s.bindGets(ctx, at, request)
		if err != nil {
			return err
		}
		images, err := s.readHeads(ctx, at.Version, targets)
		if err == nil {
			response, err = s.buildReadResponse(ctx, at.Version, request, images)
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
func (s *Service) readHeads(ctx context.Context, version kv.Version, targets []target) ([]record.Image, error) {
	itemKeys := make([][]byte, len(targets))
	for i := range targets {
		itemKeys[i] = targets[i].key
	}
	heads, err := s.store.Get(ctx, version, itemKeys)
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
		if responseSize > maxBatchGetSize {
			break
		}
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
