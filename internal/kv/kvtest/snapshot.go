package kvtest

import (
	"bytes"
	"slices"

	"github.com/google/btree"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// snapshot is the state of a Model at one version.
type snapshot struct {
	at kv.ReadVersion
	// rows shares its nodes with other snapshots by copy-on-write.
	rows *btree.BTreeG[*kv.Row]
	// writeRanges is the write conflict set of the commit at this version.
	writeRanges []kv.Range
	// addedValues holds, by key, the results of that commit's adds.
	addedValues map[string]*AddedValue
}

func newRowTree() *btree.BTreeG[*kv.Row] {
	const degree = 8
	return btree.NewG(degree, func(a, b *kv.Row) bool { return bytes.Compare(a.Key, b.Key) < 0 })
}

func (s *snapshot) getValue(key []byte) []byte {
	if row, found := s.rows.Get(&kv.Row{Key: key}); found {
		return row.Value
	}
	return nil
}

func (s *snapshot) scanRange(read kv.RangeRead) kv.RangeResult {
	var result kv.RangeResult
	byteCount := 0
	visitRow := func(row *kv.Row) bool {
		if !read.Contains(row.Key) {
			// A reverse iteration starts at End, which the range excludes.
			return read.Reverse && bytes.Equal(row.Key, read.End)
		}
		result.Rows = append(result.Rows, *row)
		byteCount += len(row.Key) + len(row.Value)
		result.More = len(result.Rows) == read.RowLimit || (read.ByteLimit > 0 && byteCount >= read.ByteLimit)
		return !result.More
	}
	if read.Reverse {
		s.rows.DescendLessOrEqual(&kv.Row{Key: read.End}, visitRow)
	} else {
		s.rows.AscendGreaterOrEqual(&kv.Row{Key: read.Begin}, visitRow)
	}
	return result
}

func (s *snapshot) hasWriteIn(readRange kv.Range) bool {
	return slices.ContainsFunc(s.writeRanges, func(writeRange kv.Range) bool {
		return !writeRange.Intersect(readRange).IsEmpty()
	})
}

// findConflicts returns the members of request's read set that laterSnapshots
// have made invalid, and the version of the newest such write.
func findConflicts(request *kv.CommitRequest, laterSnapshots []*snapshot) (keys [][]byte, newest kv.ReadVersion) {
	for readIndex, readRange := range append(convertKeysToRanges(request.ReadKeys), request.ReadRanges...) {
		var lastWrite kv.ReadVersion
		for _, later := range slices.Backward(laterSnapshots) {
			if later.hasWriteIn(readRange) {
				lastWrite = later.at
				break
			}
		}
		isValid := lastWrite.Version == 0
		if i := slices.IndexFunc(request.Adds, func(add kv.Add) bool { return add.ReadIndex == readIndex }); i >= 0 {
			_, _, isValid = resolveAdd(&request.Adds[i], readRange.Begin, laterSnapshots)
		}
		if isValid {
			continue
		}
		keys = append(keys, readRange.Begin)
		if lastWrite.Version > newest.Version {
			newest = lastWrite
		}
	}
	return keys, newest
}

// applyRequest makes s the result of committing request, whose read version precedes laterSnapshots.
func (s *snapshot) applyRequest(request *kv.CommitRequest, stamp kv.Versionstamp, laterSnapshots []*snapshot) {
	s.rows = s.rows.Clone()
	s.writeRanges = convertKeysToRanges(request.WriteKeys)
	for _, mutation := range s.applyAdds(request, laterSnapshots) {
		writeRange := s.applyMutation(mutation, stamp)
		if !mutation.SkipConflict {
			s.writeRanges = append(s.writeRanges, writeRange)
		}
	}
	for i, writeRange := range s.writeRanges {
		s.writeRanges[i] = kv.Range{Begin: slices.Clone(writeRange.Begin), End: slices.Clone(writeRange.End)}
	}
}

// applyMutation returns the widest conflict range that the contract allows.
func (s *snapshot) applyMutation(mutation kv.Mutation, stamp kv.Versionstamp) kv.Range {
	writeRange := convertKeyToRange(mutation.Key)
	switch mutation.Kind {
	case kv.KindSet:
		s.rows.ReplaceOrInsert(copyRow(mutation))
	case kv.KindClear:
		s.rows.Delete(&kv.Row{Key: mutation.Key})
	case kv.KindClearRange:
		writeRange.End = mutation.Value
		for _, row := range s.scanRange(kv.RangeRead{Range: writeRange}).Rows {
			s.rows.Delete(&row)
		}
	case kv.KindIngest:
		writeRange = mutation.GetSpan()
		for _, part := range ExpandIngestion(mutation) {
			s.applyMutation(part, stamp)
		}
	case kv.KindSetVersionstampedKey:
		row := copyRow(mutation)
		copy(row.Key[mutation.StampOffset:], stamp[:])
		s.rows.ReplaceOrInsert(row)
		writeRange = kv.PrefixRange(mutation.Key[:mutation.StampOffset])
	}
	return writeRange
}

// copyRow returns the key and value of mutation as new, non-nil slices.
func copyRow(mutation kv.Mutation) *kv.Row {
	return &kv.Row{
		Key:   slices.Clip(append([]byte{}, mutation.Key...)),
		Value: slices.Clip(append([]byte{}, mutation.Value...)),
	}
}

func convertKeyToRange(key []byte) kv.Range {
	return kv.Range{Begin: key, End: kv.KeyAfter(key)}
}

func convertKeysToRanges(keys [][]byte) []kv.Range {
	ranges := make([]kv.Range, len(keys))
	for i, key := range keys {
		ranges[i] = convertKeyToRange(key)
	}
	return ranges
}
