package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/logreader"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// windowBatchCount is the number of batches that are pulled together.
	windowBatchCount = 64
	// From maxWindowBytes of unvisited batches on, only those of the next order record are pulled.
	maxWindowBytes = 16 << 20
	// Commits from minPacedAge on are a backlog, which is read under the catch-up
	// budget. From maxPacedAge on, the risk that they are trimmed weighs more.
	minPacedAge = 30 * time.Second
	maxPacedAge = wire.MaxHoldAge / 2
)

func choosePullMode(age time.Duration) wire.PullMode {
	if age >= minPacedAge && age < maxPacedAge {
		return wire.PullPaced
	}
	return wire.PullUnpaced
}

func (f *Feed) visitRecords(ctx context.Context, records []wire.OrderRecord, mode wire.PullMode, visit func(kv.Version, []kv.Mutation) error) error {
	reader := logreader.New(logreader.Config{Client: f.transport, Location: f.location, GetTopology: f.locator.GetTopology, Holders: &f.peers, MinTimeout: callTimeout})
	reader.Mode = mode
	allKeys := &spanset.Set{{Begin: []byte{}, End: kv.MaxKey}}
	var window []logreader.Slice
	var recordVersions []kv.Version
	for i := range records {
		for j := range records[i].Batches {
			if batch := &records[i].Batches[j]; countCommits(batch) > 0 {
				window, recordVersions = append(window, logreader.Slice{Batch: batch, Keys: allKeys}), append(recordVersions, records[i].Version)
			}
		}
		if len(window) < windowBatchCount && i+1 < len(records) {
			continue
		}
		if err := visitWindow(ctx, reader, window, recordVersions, visit); err != nil {
			return err
		}
		window, recordVersions = nil, nil
	}
	return nil
}

// visitWindow pulls and visits window, in several parts if it exceeds maxWindowBytes.
func visitWindow(ctx context.Context, reader *logreader.Reader, window []logreader.Slice, recordVersions []kv.Version, visit func(kv.Version, []kv.Mutation) error) error {
	for len(window) > 0 {
		err := reader.PullUpTo(ctx, window, maxWindowBytes)
		count := countNextSlices(window, recordVersions)
		if err == nil {
			err = reader.PullAll(ctx, window[:count])
		}
		switch {
		case errors.Is(err, logreader.ErrLost):
			return fmt.Errorf("%w: %w", kv.ErrHistoryLost, err)
		case err != nil:
			return fmt.Errorf("%w: %w", kv.ErrUnavailable, err)
		}
		if err := visitBatches(window[:count], recordVersions, visit); err != nil {
			return err
		}
		for i := range count {
			window[i].Mutations = nil
		}
		window, recordVersions = window[count:], recordVersions[count:]
	}
	return nil
}

// countNextSlices returns the count of slices in the first record of window, or in all leading records that are wholly collected.
func countNextSlices(window []logreader.Slice, recordVersions []kv.Version) int {
	missingIndex := slices.IndexFunc(window, func(slice logreader.Slice) bool { return !slice.IsCollected })
	if missingIndex < 0 {
		return len(window)
	}
	count, _ := slices.BinarySearch(recordVersions, max(recordVersions[missingIndex], recordVersions[0]+1))
	return count
}

// visitBatches calls visit once for each order record. recordVersions has the record of each of batches.
func visitBatches(batches []logreader.Slice, recordVersions []kv.Version, visit func(kv.Version, []kv.Mutation) error) error {
	var mutations []kv.Mutation
	appendMutation := func(mutation kv.Mutation) (err error) {
		if mutation.Kind == kv.KindIngest {
			mutations, err = engine.ExpandIngestion(mutations, mutation)
		} else {
			mutations = append(mutations, mutation)
		}
		return err
	}
	for i := range batches {
		if err := batches[i].VisitCommitted(appendMutation); err != nil {
			return err
		}
		if i+1 == len(batches) || recordVersions[i+1] != recordVersions[i] {
			if err := visit(recordVersions[i], mutations); err != nil {
				return err
			}
			mutations = mutations[:0]
		}
	}
	return nil
}
