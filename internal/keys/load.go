package keys

import "encoding/binary"

// These classes hold the temporary rows of a table that is being filled. No backup has them.
const (
	classLoad     = 0x08
	classRunBlock = 0x19
)

// classLoadMarker holds one of ListLoadMarkers.
const classLoadMarker = 0x1a

// The second byte of a classLoad key.
const (
	loadMergeJob = 'j'
	loadState    = 's'
)

// The byte after the table id in a loadState key.
const (
	loadSortLevel   = 'l'
	loadRun         = 'r'
	loadSampledKey  = 'k'
	loadMergeResult = 'm'
	loadHistory     = 'h'
)

func buildLoadStateKey(tableID uint32, suffix ...byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{classLoad, loadState}, tableID), suffix...)
}

// ListLoadPrefixes returns the prefixes of all temporary rows of a table's load.
func ListLoadPrefixes(tableID uint32) [][]byte {
	return [][]byte{buildLoadStateKey(tableID), AppendOrdinals(MergeJobPrefix(), int(tableID)), appendPrefix(nil, classRunBlock, tableID)}
}

// SortLevel returns the key that says how far the sort of a table's rows has come.
func SortLevel(tableID uint32) []byte { return buildLoadStateKey(tableID, loadSortLevel) }

// RunListPrefix returns the prefix of the rows that list the sorted runs of one level.
func RunListPrefix(tableID uint32, level uint8) []byte {
	return buildLoadStateKey(tableID, loadRun, level)
}

// RunBlockPrefix returns the prefix of the blocks of one level. A run's id and a block's last key follow it.
func RunBlockPrefix(tableID uint32, level uint8) []byte {
	return append(appendPrefix(nil, classRunBlock, tableID), level)
}

// SampledKeyPrefix returns the prefix of a sample of the keys that are being sorted.
func SampledKeyPrefix(tableID uint32) []byte { return buildLoadStateKey(tableID, loadSampledKey) }

// MergeJobPrefix returns the prefix of the jobs that merge runs. A table id, a level and an ordinal follow it.
func MergeJobPrefix() []byte { return []byte{classLoad, loadMergeJob} }

// MergeResultPrefix returns the prefix of the results of one level's jobs.
func MergeResultPrefix(tableID uint32, level uint8) []byte {
	return buildLoadStateKey(tableID, loadMergeResult, level)
}

// HistoryLoad returns the key of the benchmark's plan for a table, which is the prefix of its finished shares.
func HistoryLoad(tableID uint32) []byte { return buildLoadStateKey(tableID, loadHistory) }

// ListLoadMarkers returns the keys whose presence means that a table's load has completed. They lie
// far from the catalog and from each other, so that one outlasts a loss of the catalog's range.
func ListLoadMarkers(tableID uint32) [][]byte {
	// No table has id 0, and the first key precedes all tokens, whose ranges precede the second.
	return [][]byte{binary.AppendUvarint(DroppedChunksPrefix(0), uint64(tableID)), appendPrefix(nil, classLoadMarker, tableID)}
}
