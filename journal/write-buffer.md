# A write buffer before Pebble's memtable

## Problem

Skiplist inserts took 21% of a store node's CPU, 6.7 µs per key, nearly all in cache misses. They ran on the applier, so reads at a fresh version waited for them. Sorting each order record's 150 keys helps little, because they are far apart in a memtable of several hundred thousand.

## Options

| Option | Assessment |
|---|---|
| Smaller memtables | [Measured](pebble-tuning.md): cheaper inserts, higher total. |
| Immutable sorted runs, merged in memory | Not built. Five seconds of snapshots would retain every intermediate run. |
| A buffer as large as a memtable, ingested as a table file | Not built. Ingestion is not atomic with the applied version, and the buffer would double on the Go heap. |
| **A 32 MiB two-level index with version chains, drained in key order** | Chosen. Consecutive inserts share their skiplist path, overwritten values never reach Pebble, and Pebble needs one snapshot per drain instead of one per record. |

## Result

`BenchmarkPayments`, 120,000 payments, 471cf86 and 9552eaf at the same time, three runs:

| µs per payment | Before | After |
|---|---|---|
| CPU | 216, 224, 195 | 157, 171, 154 |
| Applier's wall time | 71, 76, 62 | 24, 26, 24 |
| Reads' wall time | 84, 86, 77 | 76, 82, 77 |

A whole cluster gains 4% in [short runs](one-machine-speed.md), in which memtables are still small.

## Costs

Snapshots keep the last 5 s of writes on the Go heap, and a scan merges two buffers with Pebble.

An ordinary merge reads one row ahead in each source. A scan that the buffer can answer would then still walk a queue's tombstones in Pebble. So the Pebble iterator moves only up to the next buffered key, with `NextWithLimit`.

This design has since been replaced by [ingestion](storage-cost.md), which is atomic when the applied version is in one of the ingested files.
