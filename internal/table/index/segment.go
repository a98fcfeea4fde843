package index

import (
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// SegmentPart is the range of one bucket that a Scan segment covers.
type SegmentPart struct {
	Bucket int
	// HashSegment is the segment argument of keys.SegmentRange.
	HashSegment int
}

// ListSegmentParts returns the parts of a Scan segment that can hold entries.
//
// An entry belongs to the segment of its partition value plus its bucket, modulo
// segmentCount, so a hot value spreads over as many segments as it has buckets.
// That does not depend on the bucket counts, which may grow during a Scan.
func ListSegmentParts(index *catalog.Index, segment, segmentCount int) []SegmentPart {
	isOccupied := [MaxBucketCount]bool{0: true}
	for valueHash, bucketCount := range index.BucketCounts {
		firstBucket := (segment - keys.FindHashSegment(valueHash, segmentCount) + segmentCount) % segmentCount
		for bucket := firstBucket; bucket < bucketCount; bucket += segmentCount {
			isOccupied[bucket] = true
		}
	}
	var parts []SegmentPart
	for bucket := range isOccupied {
		if isOccupied[bucket] {
			parts = append(parts, SegmentPart{bucket, (segment - bucket%segmentCount + segmentCount) % segmentCount})
		}
	}
	return parts
}
