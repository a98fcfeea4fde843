# The conflict table

## Problem

At peak the leader checks about 1.5 million keys a second on one goroutine, against
5 s of writes, which is 3.75 million keys. Nearly all are point keys. Ranges are
rare and must be exact.

## Options for point keys

`BenchmarkDecide`, in millions of keys a second, key generation included. The machine
was shared and overloaded (load 40 to 90 on 32 cores). A range is three runs.

| Design | Read 10 ms old | 1 s old | 4.9 s old |
|---|---|---|---|
| A Go map per 100,000 writes, newest first (commit 42625c2) | 3.4 to 4.7 | 0.8 to 1.0 | 0.2 |
| 2,048 open-addressing shards, rebuilt without expired slots when full | 1.8 to 2.3 | 1.8 to 2.4 | 1.9 |
| The same, with a batch's slots loaded in one pass first | 2.9 to 3.8 | 3.2 | 4.9 |

The maps came first, on the guess that only recent reads matter. They are the fastest
there, because the newest map stays in the cache. But reads get older when the
cluster is overloaded, and then the leader would fall below the peak rate and make
them older still. The shards cost the same at any age. Two thirds of their time was
cache misses, one after another; loading a batch's slots in a loop with no dependent
branch overlaps them and gains 1.6 to 1.8 times. That design was kept at first. It is up to
20% slower than the maps on recent reads, and allocates nothing in the steady state.

Keys are compared by a seeded 64-bit hash. A collision aborts a transaction, which
runs again.

## Ranges

An ordered structure for all keys would put its cost on every point write, so it was
not built. A point write instead appends its key to a log. A range read scans the
part of the log after its read version, and a chunk is sorted once it has been scanned
16 times. Range writes are a separate list, which every read scans back to its
version. A workload in which most transactions wrote ranges would need an interval tree.

## Saturation at full size

`BenchmarkDecide` was too kind. On a four-core machine at 150,000 transactions a second the
leader proposed only 30 to 250 records a second, and their commit p99 was about 200 ms.
`BenchmarkSubmit`, given the keys of payments, showed 5 µs per transaction on the leader's
goroutine. The goroutine changes cores, so even a small table misses the cache, and the
shards took about 200 MB and were rebuilt continually.

| Design | Leader µs per transaction | Million keys/s: read 10 ms old | 1 s old | 4.9 s old |
|---|---|---|---|---|
| The shards above | 5.3, 4.8, 5.4 | 4.1, 5.0, 5.2 | 6.1, 5.3, 4.7 | 5.8, 3.7, 5.0 |
| Generations of 16,384 keys, merged into the shards when probed often (commit 71f8e64; one run) | 3.1 | 16.5 | 2.0 | 2.6 |
| Generations, and a filter that names each hash's last generation | 3.1, 3.0, 3.3 | 16.4, 10.0, 10.3 | 7.6, 8.8, 5.6 | 1.1, 0.6, 1.1 |

The first and last rows alternated. The last is the current design. It is slow for reads near
the 5 s limit, but at the peak rate the API nodes' in-flight limits keep reads under about
1 s old. Merging was slow at exactly that age. The first column includes 0.3 to 0.4 µs for
written prefixes, which read version calls now do on their own goroutines.

## Ten times the peak

The generations were the design up to 0.3.0. At 1,500,000 transactions a second their verdict took 1 µs for a read
that was 30 ms old, 2 µs at 250 ms and **16 to 22 µs** at 1 s, and their 768 MiB held only 1.3 s. A backlog could
therefore sustain itself.

The index is now set-associative: a key has one cache line of eight entries, each with 31 bits of the hash and 32 of
the version. `BenchmarkDecide`, in ns for a transaction of five keys (one run on a busy machine, without hashing):

| Transactions/s | Read 30 ms old | 1 s old | 4.9 s old |
|---|---|---|---|
| 150,000 | 525 | 421 | 464 |
| 1,000,000 | 409 | 489 | 552, and 4% abort at the limit of 512 MiB |

A prototype had one fixed table, with unsorted buckets (570 to 810 ns for a payment). Four things changed.

| Prototype | Now | Why |
|---|---|---|
| 512 MiB from the start | 1,024 shards that double when a live entry would be evicted, and shrink in a sweep | A small node stays small, verdicts are exact up to the limit, and no resize moves more than 512 KiB. There are [now 256](leader-threads.md#the-deciding-thread-again) |
| Versions wrap after 71 minutes, and an entry then looks new | Offsets from a base that each shard moves | A wrapped add could revive counters that a range clear had since removed. That would be a wrong correction, not only an abort |
| Every lookup scans eight entries | Buckets are sorted by version | Most reads end at the first entry |
| A parallel array of references to add states | A second index of at most 8 MiB | Half the memory |

The peak resident memory of `lamina dev` at 3,000 calls a second fell from 690 and 710 MB to 589 and 596; idle it
stayed at 125. The leader's live heap at the peak fell from 384 to 333 MiB. Keys now collide in 41 bits instead of
64: at the peak, about two transactions in a million whose read is 1 s old abort needlessly.

Range reads still scan the log of keys back to their version, and every read still scans the range writes after its
version. Payments have neither.
