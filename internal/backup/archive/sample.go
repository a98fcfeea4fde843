package archive

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	maxSampledFileCount = 512
	sampleConcurrency   = 16
)

// GetSize returns the size of v's files.
func (v *View) GetSize() (byteCount int64) {
	for _, file := range slices.Concat(v.Base, v.Logs) {
		byteCount += file.Size
	}
	return byteCount
}

// SampleBoundaries returns fewer than partCount ascending keys that divide the bytes of
// v's files about evenly. It reads the indexes of a sample of the files.
func (v *View) SampleBoundaries(ctx context.Context, partCount int) ([][]byte, error) {
	all := slices.Concat(v.Base, v.Logs)
	sampled := make([]*openFile, min(len(all), maxSampledFileCount))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(sampleConcurrency)
	for i := range sampled {
		reads.Go(func() (err error) {
			sampled[i], err = readIndex(ctx, v.Location, all[i*len(all)/len(sampled)])
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	var blocks []blockHandle
	var totalSize, precedingSize int64
	for _, file := range sampled {
		blocks, totalSize = append(blocks, file.blocks...), totalSize+file.Size
	}
	slices.SortFunc(blocks, func(a, b blockHandle) int { return bytes.Compare(a.lastKey, b.lastKey) })
	var boundaries [][]byte
	for _, block := range blocks {
		if precedingSize += block.size; precedingSize*int64(partCount) >= totalSize*int64(len(boundaries)+1) {
			boundaries = append(boundaries, bytes.Clone(block.lastKey))
		}
	}
	return slices.CompactFunc(boundaries, bytes.Equal), nil
}
