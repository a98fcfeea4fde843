// Package bulk writes many rows to keys that nobody uses yet.
//
// A Writer takes rows in key order, and ingests them as files or, on a store that cannot,
// commits them. Rows in any other order first go through a Sort, an external merge sort
// that keeps its runs in the store, so that any node can continue it and none needs a disk:
//
//	level 0      each Sorter sorts what fits in its memory, and stores that as a run
//	level 1...   while there are too many runs, jobs merge groups of them into longer ones
//	last level   a job for each key range merges all runs into a Writer
//
// A run is a sequence of store rows, each a block of rows under the block's last key:
//
//	block = S2(row*)
//	row   = key length (2), value length (4), key, value; the lengths are little-endian
//
// Every transaction reads a fence, so a node that was paused writes nothing once the rows are
// in use. Until then it may repeat another's work, so the same input must give the same rows.
package bulk
