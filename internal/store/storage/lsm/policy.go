package lsm

import "github.com/beacon-ledger/lamina/internal/kv"

const (
	// A merge takes at least minMergeWidth adjacent runs, whose total size is
	// minGrowth times the largest. An entry is thus rewritten once each time that
	// the data grows by that factor.
	minMergeWidth = 6
	minGrowth     = 5.0
	// A merge that includes the oldest run needs only minFullGrowth, which bounds
	// the space of overwritten values.
	minFullGrowth = 2.5
	// Above maxIdleRunCount adjacent runs, a merge needs no growth.
	maxIdleRunCount = 24
	// Runs below minRunSize count as that size.
	minRunSize = 64 << 10
	// All runs are merged when one entry in maxEntriesPerClear is a tombstone.
	maxEntriesPerClear = 5
	// A table is rewritten when range clears have cut half of it, or left this many extents.
	maxExtentsPerTable = 512
)

// interval holds the run indexes from begin up to end.
type interval struct{ begin, end int }

// listIdleIntervals returns the maximal intervals of runs that take part in no merge.
func listIdleIntervals(runs []run) (intervals []interval) {
	begin := 0
	for i := 0; i < len(runs); i += 1 + runs[i].InputCount {
		if runs[i].InputCount > 0 {
			intervals, begin = append(intervals, interval{begin, i}), i+1+runs[i].InputCount
		}
	}
	return append(intervals, interval{begin, len(runs)})
}

// chooseMerge returns the idle runs whose merge gives the highest growth, if that is enough.
func chooseMerge(runs []run) (best interval, isFound bool) {
	idle := listIdleIntervals(runs)
	if len(idle) == 1 && hasManyTombstones(runs) {
		return idle[0], true
	}
	sizes := make([]float64, len(runs))
	for i := range runs {
		sizes[i] = float64(max(runs[i].Extents.getSize(), minRunSize))
	}
	bestGrowth := 0.0
	for _, candidates := range idle {
		isForced := candidates.end-candidates.begin > maxIdleRunCount
		for begin := candidates.begin; begin < candidates.end; begin++ {
			total, largest := 0.0, 0.0
			for end := begin + 1; end <= candidates.end; end++ {
				total, largest = total+sizes[end-1], max(largest, sizes[end-1])
				growth := total / largest
				isEnough := isForced || growth >= minGrowth || (begin == 0 && growth >= minFullGrowth)
				if isEnough && end-begin >= minMergeWidth && growth > bestGrowth {
					best, bestGrowth = interval{begin, end}, growth
				}
			}
		}
	}
	return best, bestGrowth > 0
}

func hasManyTombstones(runs []run) bool {
	entryCount, clearCount := 0.0, 0.0
	for i := range runs {
		for _, e := range runs[i].Extents {
			share := float64(e.size) / float64(e.TableSize)
			entryCount, clearCount = entryCount+share*float64(e.EntryCount), clearCount+share*float64(e.ClearCount)
		}
	}
	return clearCount*maxEntriesPerClear > entryCount
}

// findWastefulTable returns the run and the key range of an idle table that is worth rewriting.
func findWastefulTable(runs []run) (runIndex int, bounds kv.Range, isFound bool) {
	for _, idle := range listIdleIntervals(runs) {
		for runIndex = idle.begin; runIndex < idle.end; runIndex++ {
			for extents := runs[runIndex].Extents; len(extents) > 0; {
				count := 1
				for count < len(extents) && extents[count].table == extents[0].table {
					count++
				}
				if 2*extents[:count].getSize() < extents[0].table.DataSize || count > maxExtentsPerTable {
					return runIndex, kv.Range{Begin: extents[0].Begin, End: extents[count-1].End}, true
				}
				extents = extents[count:]
			}
		}
	}
	return 0, bounds, false
}
