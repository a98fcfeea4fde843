# Reads of data that is not in memory

## Problem

Nearly all earlier figures had the data in the cache. The first run at ten times the memory (22 million payments, 11 GB a node, a 1 GiB cgroup) answered 12,000 of 22,000 calls a second, although each store node used only 1.3 of its 4 cores and the disk answered in 0.16 ms.

## Changes

| Change | Its own gain |
|---|---|
| Absent keys use the filters of the bottom level | `Get` ignores them, so each insert read a block to find nothing. 2,000 such reads now cause under 200 file reads (`TestAbsentKeysOfALargeTableReadNoDataBlock`). A prototype cut the store's CPU in a load by 42% |
| The reads of one message overlap | 32 reads of 1 ms each take at most 8 ms instead of 32, in simulated time (`TestDiskReadsOfOneCallOverlap`) |
| A read that misses the page cache yields its processor | 73,000 reads a second on two processors instead of 18,000 (`BenchmarkColdReads`, two runs each, on a busy machine) |
| Key filters grow with their class | At 1 GiB a filter holds 44 million keys instead of 3 million. Without one, absent reads took 29% of the store's CPU in a load |

**Bottom-level filters** need an iterator, which unlike `Get` reads every level that has the key. For an account that is three or four blocks instead of one. So a counter for each table chooses the iterator only while over one read in nine finds nothing.

**Overlap** starts when operations average over 50 µs. Always dividing a message would cost a goroutine's wake-up for a few cached reads.

**Yielding** was the missing piece in the run above, which already had the first two changes. A goroutine in `pread` keeps its processor until the runtime's monitor retakes it, and our [timer slack](runtime-monitor.md) makes that 1 to 2 ms. So a node had about one read in flight per core, however many goroutines wanted one. Now a read first tries `RWF_NOWAIT`; on a miss it starts the transfer with `readahead`, yields, and only then blocks. The alternatives were a private function of the runtime that hands over the processor, and more processors than cores, which makes the scheduler spin. Neither was tried.

## What remains

A cold read costs about 50 µs for each block: half in the kernel, and the rest in allocation and decompression. A short scan reads a block of every sorted run, up to 12 on a small machine, where level 0 alone exceeds the cache. Filters cannot help a scan unless Pebble knows a key's partition prefix, which is a change of format.

## Attempts in 0.3.0

With [11 GB on a node with 1 GiB](data-size.md#030-against-020), point reads take 38% of a store node's CPU, scans 21% and compaction 14%. Loading blocks is a quarter of the total. The machine's speed varied by more than these effects, so each row compares nodes of one cluster over the same 60 s, in a single run. Their shares of the reads differ somewhat.

| Variant | Cores without | Cores with | Decision |
|---|---|---|---|
| A Bloom filter of 8-byte key prefixes, as a property of each flushed table (d3a43a5) | 1.76, 1.67 | 1.69 | Removed. It halved the bytes that scans of two indexes touch, but level 0 is cached, so their cache misses stayed the same |
| Blocks of 8 KiB; of 4 KiB | 1.61 | 1.63; 1.63 | No. Loading blocks cost a fifth less, but compaction and index blocks cost more |
| Every read on a worker, none on the event loop | 1.32, 1.35 | 2.01 | No |

**A read that missed the page cache counted as an absent key.** The accounts table then switched to the iterator, which reads a block of every level that has the key. In one run that applied to half of a node's account reads, and in another to 4%. It is fixed, with no gain above the noise in that second run.
