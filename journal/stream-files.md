# Stream records in their own files

## Problem

Stream records are appended, read once and trimmed a day later, yet they passed through every level of the LSM tree. They were half of the flushed bytes and two thirds of the disk. In a scale model of a full node, taking them and the tokens out of the tree lowered the bytes written per payment from 22.3 to 16.7 kB.

## Options

Only the last was built. The others fell on reasoning.

| Design | Why not |
|---|---|
| Ingest each shard's records as a table that overlaps nothing, so that it lands in the bottom level | Any compaction whose bounds span the stream class rewrites it. Pebble also sizes its levels by the total, so the streams would inflate the upper levels |
| A second Pebble database | A flush is no longer atomic, so a restart could show records from after its version |
| One file per flush for all shards | A range that moves away, or a dropped table, frees no space for a day. Placement would keep moving ranges off a full disk |
| A pointer in the tree for each block | To free a file, a clear must scan the pointers that it removes, which fails if they are the corrupt part |
| A second, append-only write buffer | It saves about 7 of the 1,750 µs of a payment, and needs its own snapshots |
| **One file per shard and flush, named by a row in the tree** | |

## Design

A *run* is the rows that a flush appends beyond the last key of a shard. An *extent* is the span of keys that a run file answers for. Extents are rows in the tree, so atomicity comes free, and a copy-on-write B-tree of them in memory gives each snapshot its own set.

The semantics stay general, so the class needs no rule that a caller could break; a restore writes old records in any order. A set below a shard's end goes to the tree, which takes precedence. A clear cuts the extents.

A first plan kept the tree and the extents disjoint, by cutting a hole for each set. A restore, or a replay over a copied range, would then have left one extent per row.

A run under 1/1024 of the write buffer goes to the tree. That bounds the files of a flush, and thousands of quiet tables cost no files at all. It also means that 0.1.0's rows need no migration.

A file is opened for each scan and bypasses the block cache. A consumer that keeps up reads from the write buffer: run files took 0.5% of a store node's CPU for reading, and 2.9% for writing.

## Result

Stream records cost 610 bytes per payment and replica in a real run, written once. The model has 450, because its shorter delay puts a payment and its settlement in one block.

## What the tests found

`TestRowsMatchModelThroughFlushesCopiesAndCrashes` makes every kind of change to such keys. `TestAnyFailedOperationLosesNoFlush` fails the disk from each operation on. The second found no fault in the new code, but three in how Pebble meets errors: a leaked goroutine in `Open`, a busy loop over table statistics, and another over a compaction whose input is unreadable. The simulation added two panics, after a failed sync of the directory and a failed write of the manifest. Letting `Fatalf` return had been a wrong guess: Pebble's memory is half changed by then. The engine now hides such errors from Pebble and stops changing the directory.
