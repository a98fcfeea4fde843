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
