package placement

import (
	"cmp"
	"time"
)

// DefaultMaxRangeBytes is the default of Policy.MaxRangeBytes.
const DefaultMaxRangeBytes = 512 << 20

// By default, a rebuild starts between these delays, depending on its cost.
const (
	defaultMinRebuildDelay = 2 * time.Minute
	defaultMaxRebuildDelay = 15 * time.Minute
)

// Policy holds the limits of placement. A zero field selects the default.
type Policy struct {
	// RebuildDelay is how long a storage node may be down or behind before its
	// replicas are rebuilt elsewhere. Default: 2 minutes, extended to at most 15
	// while the node's return would move fewer bytes than a rebuild.
	RebuildDelay time.Duration
	// MaxRangeBytes is the size at which a range is split, until the nodes have about 200 ranges each.
	MaxRangeBytes int64
	// MinSplitRate is the operations per second below which no range is split
	// for its load. Default: 1,000.
	MinSplitRate int64
	// MergeDelay is how long an emptied range stays idle before it is merged. Default: 10 minutes.
	MergeDelay time.Duration
	// DiskReserveBytes is the free space below which a disk counts as full. It is
	// capped at a tenth of the disk. Default: 2 GiB.
	DiskReserveBytes uint64

	maxRebuildDelay time.Duration
}

func (p Policy) applyDefaults() Policy {
	return Policy{
		RebuildDelay:     cmp.Or(p.RebuildDelay, defaultMinRebuildDelay),
		maxRebuildDelay:  cmp.Or(p.maxRebuildDelay, p.RebuildDelay, defaultMaxRebuildDelay),
		MaxRangeBytes:    cmp.Or(p.MaxRangeBytes, DefaultMaxRangeBytes),
		MinSplitRate:     cmp.Or(p.MinSplitRate, 1000),
		MergeDelay:       cmp.Or(p.MergeDelay, 10*time.Minute),
		DiskReserveBytes: cmp.Or(p.DiskReserveBytes, 2<<30),
	}
}
