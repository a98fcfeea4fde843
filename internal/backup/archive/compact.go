package archive

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// A merge takes mergeWidth consecutive files of one level, or as many as fit in maxMergedBytes,
	// which bounds its memory. So fewer than mergeWidth small files of each level remain.
	mergeWidth     = 16
	maxMergedBytes = 128 << 20
	// A file of maxMergeInputBytes is not rewritten, since that would save few requests.
	maxMergeInputBytes = maxMergedBytes / 4
)

// Merge is consecutive log files of one level. One file that is sorted by key can replace
// them, so that a reader of a key range makes one request for them all.
type Merge struct{ Inputs []LogFile }

// GetOutput returns the file that replaces the inputs.
func (m Merge) GetOutput() LogFile {
	first, last := m.Inputs[0], m.Inputs[len(m.Inputs)-1]
	return LogFile{ChainID: first.ChainID, After: first.After, Until: last.Until, Second: first.Second, EndTime: last.getEndTime(), Level: first.Level + 1}
}

// isReplacedBy is a strict partial order, so no two files can be deleted in favour of each other.
func (f LogFile) isReplacedBy(merged LogFile) bool {
	return f.ChainID == merged.ChainID && f.Level < merged.Level && merged.After <= f.After && f.Until <= merged.Until
}

// PlanMerges returns the merges that are due, oldest first. pending must have every merge that
// was unfinished at any time since the log was listed. Two outputs then never overlap in
// part, so the files that remain after the deletion of their inputs still link up.
func (l Log) PlanMerges(pending []Merge) (merges []Merge) {
	var inputs []LogFile
	var inputBytes int64
	maxLevel := math.MaxInt
	for _, file := range l.path {
		isPending := slices.ContainsFunc(pending, func(merge Merge) bool { return file.isReplacedBy(merge.GetOutput()) })
		if isPending {
			maxLevel = min(maxLevel, file.Level) // A later merge of a higher level would leave this output behind.
		}
		// Files of format version 1 are left to expire, so that an upgrade does not rewrite the whole retention.
		isEligible := !isPending && file.EndTime != 0 && file.Level <= maxLevel && file.Size < maxMergeInputBytes
		if len(inputs) > 0 && (!isEligible || file.Level != inputs[0].Level) {
			inputs, inputBytes = nil, 0
		}
		if !isEligible {
			continue
		}
		if inputBytes+file.Size > maxMergedBytes {
			merges, inputs, inputBytes = append(merges, Merge{inputs}), nil, 0
		}
		inputs, inputBytes = append(inputs, file), inputBytes+file.Size
		if len(inputs) == mergeWidth {
			merges, inputs, inputBytes = append(merges, Merge{inputs}), nil, 0
		}
	}
	return merges
}

// ListReplacedFiles returns the names of the files that a merged file of the log has made unnecessary.
func (l Log) ListReplacedFiles() (names []string) {
	for _, file := range l.files {
		index, _ := slices.BinarySearchFunc(l.path, file.Until, func(linked LogFile, until kv.Version) int { return cmp.Compare(linked.Until, until) })
		if index < len(l.path) && file.isReplacedBy(l.path[index]) {
			names = append(names, file.FormatName())
		}
	}
	return names
}

// Write stores the output, which can restore every second that the inputs can, and returns its
// size. It calls pace with the size of each part of the work, and stops at its first error.
func (m Merge) Write(ctx context.Context, location blob.Location, pace func(ctx context.Context, byteCount int) error) (size int64, err error) {
	for _, input := range m.Inputs {
		size += input.Size
	}
	// The stored seconds can make the output slightly larger than its inputs.
	encoder, pacedBytes := fileEncoder{content: make([]byte, 0, size+size/8)}, 0
	layers := listLogLayers(location, m.Inputs)
	var previous entry
	clears, err := mergeLayers(ctx, layers, new(indexCache), selection{keyRange: kv.Range{End: kv.MaxKey}}, func(next entry, rank int64, sweep *clearSweep) error {
		if next.second == previous.second && bytes.Equal(next.key, previous.key) {
			return nil
		}
		// In the output, the range clears of a second precede its entries.
		if next.kind == kindSet && sweep.isClearedBelow(next.key, rank, getRank(next.second+1, 0)) {
			next.kind = kindSetThenRangeClear
		}
		encoder.addEntry(next)
		previous = next
		unpacedBytes := encoder.byteCount - pacedBytes
		if unpacedBytes < 2*blockBytes {
			return nil
		}
		pacedBytes = encoder.byteCount
		return pace(ctx, unpacedBytes)
	})
	if err != nil {
		return 0, err
	}
	name := m.GetOutput().FormatName()
	content := encoder.finish(name, clears)
	return int64(len(content)), location.Write(ctx, name, content)
}
