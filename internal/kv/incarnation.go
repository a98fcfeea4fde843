package kv

import "time"

// Incarnation is a span of versions in which rows change only by commits. A new one starts where an
// operator's command may have undone commits: a restore, a forced recovery, or the acceptance or
// discarding of ranges. A store that has had none of these lists no Incarnation.
//
// Stored format: the sequencer's snapshot holds its JSON.
type Incarnation struct {
	// Version is the first version, and serves as the number of the incarnation. It exceeds
	// the versions of all earlier ones, including those that a restore or a recovery has lost.
	Version Version `json:"version"`
	// StoreTime is that of Version.
	StoreTime time.Duration `json:"store_time"`
	// SkippedTime is the part of StoreTime that a forced recovery has added without running.
	SkippedTime time.Duration `json:"skipped_time,omitempty"`
	// RevertsRanges means that ranges were discarded, or accepted although outdated or diverged, so that the rows are of no single version.
	RevertsRanges bool `json:"reverts_ranges,omitempty"`
	// ExpiresPositions means that the streams' cursors, iterators and open shards end at Version. It is false for
	// a restore, which marks the streams itself, and in earlier releases, whose later cursors must stay valid.
	ExpiresPositions bool `json:"expires_positions,omitempty"`
}

// GetIncarnationNumber returns the Version of the last of incarnations, or 0 if there is none.
func GetIncarnationNumber(incarnations []Incarnation) Version {
	if len(incarnations) == 0 {
		return 0
	}
	return incarnations[len(incarnations)-1].Version
}

// SubtractRunningTime returns the store time since which the store has run for duration, as of
// storeTime. incarnations is oldest first.
func SubtractRunningTime(storeTime, duration time.Duration, incarnations []Incarnation) time.Duration {
	result := storeTime - duration
	for index := len(incarnations) - 1; index >= 0 && incarnations[index].StoreTime > result; index-- {
		result -= incarnations[index].SkippedTime
	}
	return result
}
