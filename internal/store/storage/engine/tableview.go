package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// errNotResident means that Pebble must continue a read.
var errNotResident = errors.New("the metadata of a table is not in memory")

// tableView is an immutable list of Pebble's tables. It serves each snapshot that was open when the tables
// were listed and still is: compactions keep that snapshot's entries, and later ones have higher sequence numbers.
type tableView struct {
	references referenceCounter
	// runs starts with the newest. For each key, an entry or range clear is newer than those in later runs.
	runs        []sortedRun
	files       []*residentFile
	maxSequence pebble.SeqNum
	// stale holds the keys that were copied in after the tables were listed. Pebble serves them.
	stale replacedSpans
}

// sortedRun holds disjoint tables in key order: a level, or a sublevel of level 0.
type sortedRun struct {
	tables []viewTable
	// endPrefixes has getKeyPrefix of each table's end, so that a search touches few cache lines.
	endPrefixes []uint64
}

// viewTable is the part of a file that keys selects. An excise may leave several of one file.
type viewTable struct {
	keys                     kv.Range
	file                     *residentFile
	minSequence, maxSequence pebble.SeqNum
	level                    int
	// wholeSize is the size of the file if the table is all of it, and otherwise 0.
	wholeSize int64
	// isFirstOfFile is true of one table of each file.
	isFirstOfFile bool
}

func getKeyPrefix(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// listTables returns the tables of each level. Those of level 0 are oldest first, and the others in key order.
func (db *DB) listTables() [][]pebble.SSTableInfo {
	levels, err := db.tree.SSTables()
	if err != nil {
		panic(err) // without options it reads no file, and fails only if Pebble does not know its own table
	}
	return levels
}

// newTableView returns a view with one reference. retainFile adds a reference at its first call with each number.
func newTableView(levels [][]pebble.SSTableInfo, retainFile func(number uint64) (*residentFile, bool)) *tableView {
	view := &tableView{}
	view.references.Store(1)
	newTable := func(level int, info *pebble.SSTableInfo) viewTable {
		file, isFirstUse := retainFile(uint64(info.BackingSSTNum))
		if isFirstUse {
			view.files = append(view.files, file)
		}
		view.maxSequence = max(view.maxSequence, info.LargestSeqNum)
		table := viewTable{getTableSpan(info), file, info.SmallestSeqNum, info.LargestSeqNum, level, 0, isFirstUse}
		if !info.Virtual {
			table.wholeSize = int64(info.Size)
		}
		return table
	}
	for i := range levels[0] {
		table, index := newTable(0, &levels[0][i]), len(view.runs)
		for index > 0 && view.runs[index-1].findFirstTable(table.keys, false) == nil {
			index--
		}
		if index == len(view.runs) {
			view.runs = append(view.runs, sortedRun{})
		}
		view.runs[index].insertTable(view.runs[index].searchTable(table.keys.Begin), table)
	}
	slices.Reverse(view.runs)
	for level := 1; level < len(levels); level++ {
		run := sortedRun{make([]viewTable, 0, len(levels[level])), make([]uint64, 0, len(levels[level]))}
		for i := range levels[level] {
			run.insertTable(i, newTable(level, &levels[level][i]))
		}
		if len(run.tables) > 0 {
			view.runs = append(view.runs, run)
		}
	}
	return view
}

// iterateFiles yields one table of each file, the upper levels first.
func (v *tableView) iterateFiles() iter.Seq[*viewTable] {
	return func(yield func(*viewTable) bool) {
		for _, run := range v.runs {
			for i := range run.tables {
				if run.tables[i].isFirstOfFile && !yield(&run.tables[i]) {
					return
				}
			}
		}
	}
}

func (r *sortedRun) insertTable(index int, table viewTable) {
	r.tables = slices.Insert(r.tables, index, table)
	r.endPrefixes = slices.Insert(r.endPrefixes, index, getKeyPrefix(table.keys.End))
}

// searchTable returns the index of the first table that ends above key.
func (r *sortedRun) searchTable(key []byte) int {
	prefix := getKeyPrefix(key)
	return sort.Search(len(r.endPrefixes), func(i int) bool {
		return r.endPrefixes[i] > prefix || (r.endPrefixes[i] == prefix && bytes.Compare(r.tables[i].keys.End, key) > 0)
	})
}

// findFirstTable returns the first table in scan order that overlaps bounds, or nil.
func (r *sortedRun) findFirstTable(bounds kv.Range, isReverse bool) *viewTable {
	index := r.searchTable(getScanStart(bounds, isReverse))
	if isReverse && (index == len(r.tables) || bytes.Compare(r.tables[index].keys.Begin, bounds.End) >= 0) {
		index--
	}
	if index < 0 || index == len(r.tables) || r.tables[index].keys.Intersect(bounds).IsEmpty() {
		return nil
	}
	return &r.tables[index]
}

// getSequence takes the sequence number that the file stores for an entry or a range clear.
func (t *viewTable) getSequence(stored pebble.SeqNum) pebble.SeqNum {
	if t.minSequence == t.maxSequence { // an ingested table has its number only in the manifest
		return t.minSequence
	}
	return stored
}

// findClear returns the newest range clear of the table that contains key and is visible at
// sequence: its keys and its sequence number. That number is 0 if there is none.
func (t *viewTable) findClear(metadata *fileMetadata, key []byte, sequence pebble.SeqNum) (kv.Range, pebble.SeqNum) {
	cleared := metadata.findRangeClear(key)
	if cleared == nil || !t.keys.Contains(key) {
		return kv.Range{}, 0
	}
	for _, clearSequence := range cleared.sequences {
		clearSequence = t.getSequence(clearSequence)
		if clearSequence <= sequence {
			return cleared.Intersect(t.keys), clearSequence
		}
	}
	return kv.Range{}, 0
}

// readValue is Rows.ReadValue for the entries up to sequence. It reads
// one data block if key exists, and one for each false positive of a filter.
func (v *tableView) readValue(key []byte, sequence pebble.SeqNum, use func(value []byte)) (isFound bool, err error) {
	if v.stale.overlapsKeys(kv.Range{Begin: key}) {
		return false, errNotResident
	}
	for i := range v.runs {
		run := &v.runs[i]
		index := run.searchTable(key)
		if index == len(run.tables) {
			continue
		}
		table := &run.tables[index]
		if table.minSequence > sequence || bytes.Compare(table.keys.Begin, key) > 0 {
			continue
		}
		metadata := table.file.metadata.Load()
		if metadata == nil {
			return false, errNotResident
		}
		_, clearSequence := table.findClear(metadata, key, sequence)
		if table.file.mayContainKey(key) {
			hasEntry, isFound, err := table.readEntry(metadata, key, clearSequence, sequence, use)
			if hasEntry || err != nil {
				return isFound, err
			}
		}
		if clearSequence > 0 {
			break
		}
	}
	return false, nil
}

// readEntry finds the newest entry of key up to sequence, and calls use
// unless it is a tombstone or below clearSequence.
func (t *viewTable) readEntry(
	metadata *fileMetadata, key []byte, clearSequence, sequence pebble.SeqNum, use func(value []byte),
) (hasEntry, isFound bool, err error) {
	cursor := acquireBlockCursor()
	defer cursor.releaseCursor()
	cursor.pointEnd = append(append(cursor.pointEnd[:0], key...), 0)
	cursor.startScan(t, metadata, kv.Range{Begin: cursor.pointEnd[:len(key)], End: cursor.pointEnd}, false)
	err = cursor.seekInBlocks()
	for err == nil && cursor.isValid && cursor.getSequence() > sequence {
		err = cursor.advanceEntry()
	}
	if err != nil || !cursor.isValid {
		return false, false, err
	}
	value, isTombstone := cursor.getValue()
	if isTombstone || cursor.getSequence() < clearSequence {
		return true, false, nil
	}
	if cursor.isValueExternal {
		return true, false, errValueBlock
	}
	use(value)
	return true, true, nil
}
