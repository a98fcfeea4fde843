package archive

import (
	"bytes"
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxSampledFileCount applies to the snapshot and to the log each.
const maxSampledFileCount = 256

// Sample estimates where the compressed bytes of a key range are.
type Sample struct {
	// blocks are in the order of their last keys. A size includes the blocks that were not sampled.
	blocks    []blockHandle
	ByteCount int64
}

// ReadSample reads the indexes of some of the files that can hold keyRange.
func (v *View) ReadSample(ctx context.Context, keyRange kv.Range) (sample Sample, err error) {
	err = v.readFiles(ctx, func(files *plan) (err error) {
		sample, err = v.samplePlan(ctx, files, keyRange)
		return err
	})
	return sample, err
}

func (v *View) samplePlan(ctx context.Context, planned *plan, keyRange kv.Range) (Sample, error) {
	base := slices.DeleteFunc(slices.Clone(planned.base), func(file File) bool { return file.Keys.Intersect(keyRange).IsEmpty() })
	var sample Sample
	for _, files := range [][]File{base, listDataFiles(planned.logs)} {
		sampled, err := v.readIndexes(ctx, files)
		if err != nil {
			return sample, err
		}
		for _, file := range sampled {
			for _, block := range file.blocks {
				if keyRange.Contains(block.lastKey) {
					block.size = block.size * int64(len(files)) / int64(len(sampled))
					sample.blocks, sample.ByteCount = append(sample.blocks, block), sample.ByteCount+block.size
				}
			}
		}
	}
	slices.SortFunc(sample.blocks, func(a, b blockHandle) int { return bytes.Compare(a.lastKey, b.lastKey) })
	return sample, nil
}

func (v *View) readIndexes(ctx context.Context, files []File) ([]*openFile, error) {
	sampled := make([]*openFile, min(len(files), maxSampledFileCount))
	return sampled, forEachIndex(ctx, len(sampled), func(ctx context.Context, index int) (err error) {
		sampled[index], err = v.indexes.openFile(ctx, v.Location, files[index*len(files)/len(sampled)])
		return err
	})
}

// ListBoundaries returns fewer than partCount ascending keys that divide the bytes about evenly.
func (s Sample) ListBoundaries(partCount int) (boundaries [][]byte) {
	var precedingBytes int64
	for _, block := range s.blocks {
		precedingBytes += block.size
		if len(boundaries)+1 < partCount && precedingBytes*int64(partCount) >= s.ByteCount*int64(len(boundaries)+1) {
			boundaries = append(boundaries, bytes.Clone(block.lastKey))
		}
	}
	return slices.CompactFunc(boundaries, bytes.Equal)
}
