# The CPU cost of storage

## Problem and method

Storage is the largest cost of a payment. `BenchmarkPayments` runs one replica's share with no network: per payment, 18 keys written, 12 point reads (5 miss) and one short scan, over a million accounts, with a 2 GiB memory budget and a flush every 50,000 payments. The figure is process CPU per payment, including compactions and about 10 µs of key generation.

The machine (32-core EPYC) was shared, with a load average of 25 to 200. So variants ran at the same time, and only figures within one table are comparable. Each is one run unless stated; differences under 5% are noise. The data reached only 0.6 to 1.1 GB, so compaction costs less than it will at full size.

## Result

300,000 payments, three runs:

| | CPU µs per payment |
|---|---|
| Untuned: 64 MiB memtables, Pebble's default level-0 threshold, blocks, compression and (no) filters, unsorted batches, `Snapshot.Get` | 798, 774, 798 |
| Current | 307, 306, 292 |

In the current runs the applier took 115, 146 and 108 µs of wall time per payment, which is 124,000 to 166,000 keys a second at a load average of 100. The first design, alone at a load average of 25, took 78 µs (230,000 keys a second).

## Round 1

The first design had 256 MiB memtables, level-0 threshold 8, Bloom filters, MinLZ, 4 KiB blocks, sorted batches, and one reused iterator for a call's point reads.

| Variant | CPU µs | Decision |
|---|---|---|
| First design | 438 | |
| 64 MiB memtables | 573 | No: inserts are cheaper, but the total is not |
| Unsorted batches | 471 | No |
| `Get` instead of the reused iterator | 419 | Yes, for keys that may be in a memtable |
| 16 KiB blocks | 393 | Yes |
| Row blocks instead of columnar | 434 | No |
| Value separation from 200 bytes | 437 | No |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 389 | Worth setting; it must be in the process's environment |

Iterator reuse was a wrong guess: an iterator seeks every level, and `Get` stops at the first hit. So was compaction as the main cost. Flushes and compactions were 17% of the profile, reads 48%, and searches of the memtable's skiplist, for inserts and reads together, 34%.

## Round 2

That profile led to `recentWrites`, a hash index that returns recently written values and otherwise proves that a read can skip the memtables. It indexes only the key classes that get point reads.

| Variant | CPU µs | Decision |
|---|---|---|
| With the index, 4 KiB blocks | 325 | |
| Without the index | 381 | No |
| Without Bloom filters | 391 | No |
| 16 KiB blocks | 293 | Yes |
| 1 MiB index blocks | 310 | No: noise, and costly once data exceeds the cache |
| Snappy | 313 | No difference |
| Level-0 threshold 4 | 327 | No difference |

## Round 3

600,000 payments.

| Variant | CPU µs | Disk MiB |
|---|---|---|
| Current | 358 | 1,023 |
| Without the index | 426 | 1,020 |
| Huge pages | 313 | 1,032 |
| Value separation | 357 | 1,178 |
| Level-0 threshold 16 | 366 | 1,115 |

Cutting table files at each key class gave 304, 307 and 286 beside the three runs of the result, and was dropped.

## Not measured

Data larger than the cache. There 16 KiB blocks cost more per miss, and value separation may start to pay. Bottom-level filters are ignored once the data is 32 times the cache, on reasoning alone.

Skiplist inserts are now a third of the total, at about 5 µs per key. Removing them needs a write buffer outside Pebble that is sorted once and ingested.
