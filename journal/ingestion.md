# Ingesting files through the commit log

## The problem

Loading a payment through commits cost 183 µs, and a prototype that sent sorted files straight to the replicas 30 µs. That prototype had no fence, and ignored crashes, range moves, absent nodes and backups.

## Options

| Option | Needs |
|---|---|
| Send files to the replicas, then activate the span | A loading state in the topology that stops moves; a record of each file; recovery for a replica that missed one; a separate path into backups |
| Stage files on some nodes, and commit a handle | Copy counts and garbage collection for staged files; a span that is missing on all replicas at once |
| **The file is a mutation** | Three more copies of the compressed bytes on the network and on the log's disks |

Only the third was built, since every guard then exists already. Ingesting the file when its commit is applied would stop the applier for several syncs, and leave rows newer than the stored version. So the file stays in the write buffer, and the flush stores it with the version. The flush history then covers it too.

## Results

4 million payments of the benchmark's history, with three store nodes and the loader on four cores: 30 s, 295 stored bytes for each payment, and no compacted byte. A table around the ingested keys would keep the files out of the bottom level, so such a flush lets Pebble split it. 18,000 small files on a memory disk open in 0.23 s, and a flush of 400 more takes 0.13 s.

**File size.** 1,000 small transactions a second ran beside a paced ingestion, on the same four cores and one disk of a busy machine. Write p99 in ms, of two runs:

| Stored MB/s | 0 | 15 | 30 | 60 |
|---|---|---|---|---|
| 2 MiB | 13, 30 | 23, 20 | 35, 37 | 37, 25 |
| **1 MiB** | 8, 17 | 17, 18 | 19, 28 | 27, 27 |
| 512 KiB | 22, 14 | 17, 17 | 82, 20 | 30, 22 |

The read p99 at 30 MB/s was 13 to 14, 7 to 9 and 7 to 10 ms. Files of 512 KiB would give a node with 60 GB over 100,000 of them. At 95 MB/s, with 2 MiB, the write p99 passed 100 ms, so the store's admission control alone is too late, and a job must be paced by its API node.

**A full network.** 12 simulated nodes with links of 63 MB/s can take at most 126 MB/s. The first version collapsed: appends were hedged after 100 ms, and a file was ordered 40 ms after its push began, so the replicas pulled it as well.

| Writers | 8 | 24 | 72 | 216 |
|---|---|---|---|---|
| MB/s and transfers of each file, at first | 67, 6.4 | 18, 25 | 19, 35 | |
| Waiting 1.5 s for the delivery and 2.5 s for the append | 67, 6.0 | 104, 6.0 | 107, 6.0 | 108, 6.3 |

**Copies.** A rebuild rewrote 600 MB of ingested files as 951 MB with MinLZ. With Zstandard it is 606 MB, and takes 20 to 22 s instead of 17 while two sources with half a core each are the limit. Pages now take Zstandard, since in a large cluster the limit should be the receiver's disk or network.

## What did not help

| Attempt | Result |
|---|---|
| A pause after each slow ingestion | 87 instead of 108 MB/s with 216 writers |
| Connections of their own for large pushes | Reads beside a full simulated network took 30 to 100 ms either way |
| Resident prefix filters, for cold reads | Not built. With data at six times the cache, all scans took 5% of a store node's CPU, and decompression 2.5% |
