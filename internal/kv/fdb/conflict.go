//go:build fdb

package fdb

import (
	"bytes"
	"slices"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// conflictingKeysPrefix holds a transaction's conflict report, in client memory:
// a key with the value "1" begins a range, and the next key ends it.
const conflictingKeysPrefix = "\xff\xff/transaction/conflicting_keys/"

// readConflictingRanges returns the union of the read conflict ranges that
// aborted transaction, or nil if the report is unreadable.
func (s *Store) readConflictingRanges(transaction foundationdb.Transaction) []kv.Range {
	prefix := conflictingKeysPrefix + string(s.keyPrefix)
	reportRange := foundationdb.KeyRange{Begin: foundationdb.Key(prefix), End: foundationdb.Key(prefix + "\xff")}
	boundaries, err := transaction.GetRange(reportRange, foundationdb.RangeOptions{Mode: foundationdb.StreamingModeWantAll}).GetSliceWithError()
	if err != nil {
		return nil
	}
	var ranges []kv.Range
	for i := 1; i < len(boundaries); i++ {
		if begin := boundaries[i-1]; string(begin.Value) == "1" {
			ranges = append(ranges, kv.Range{Begin: begin.Key[len(prefix):], End: boundaries[i].Key[len(prefix):]})
		}
	}
	return ranges
}

// selectConflictingKeys returns the value of kv.ConflictError.Keys. It omits a
// key inside another read range, because the union cannot tell which conflicted.
func selectConflictingKeys(request *kv.CommitRequest, conflictingRanges []kv.Range) [][]byte {
	keys := slices.Clone(request.ReadKeys)
	for _, readRange := range request.ReadRanges {
		keys = append(keys, readRange.Begin)
	}
	return slices.DeleteFunc(keys, func(key []byte) bool {
		isReported := slices.ContainsFunc(conflictingRanges, func(r kv.Range) bool { return r.Contains(key) })
		return !isReported || slices.ContainsFunc(request.ReadRanges, func(r kv.Range) bool {
			return r.Contains(key) && !bytes.Equal(r.Begin, key)
		})
	})
}
