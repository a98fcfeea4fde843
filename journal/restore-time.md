# The time of a cluster restore

## Problem

Payment systems must resume within two hours, with up to 70 TB. Only one small restore had been timed.

## Measurements

`test/measure/restore` with 001c9dbe, on 20 cores of a quiet 32-core machine whose other cores loaded another cluster. The backup was one snapshot of the benchmark's history. It and the nodes were in tmpfs, so **no disk or network limited these runs.** A store node had every role and two cores, and a restore process four.

| Nodes, processes | Rows, GB | Seconds | CPU-seconds of the processes | Of the nodes |
|---|---|---|---|---|
| 3, 1 | 2.1 | 6.2, 5.9, 5.6 | 20, 19, 18 | 8, 8, 8 |
| 3, 1 | 10.6 | 24.2, 24.1, 22.3 | 86, 85, 78 | 33, 32, 30 |
| 6, 2 | 2.1 | 5.0, 5.1 | 20, 22 | 12, 11 |
| 6, 2 | 10.6 | 15.4, 16.0, 14.3 | 99, 96, 92 | 50, 75, 45 |
| 3, 3 | 10.6 | 11.0, 10.0 | 109, 96 | 36, 35 |

**The restore processes' CPU time is the limit:** 8 to 10 s for each GB, or 480 MB/s on four cores, after about 1.5 s to start. Twice the nodes and processes took 0.65 of the time, and 3 s of that is fixed. Three nodes took 270 MB/s of files each, with their commit logs, on 1.1 cores. A GB of rows is 0.22 GB of backup files, and 0.27 GB on each replica. Nothing was compacted.

With a672aa5a on a disk, 4.2 GB took 14.1 and 11.8 s with 3 nodes and 1 process, and 6.5 s with 9 and 3. On a busy machine, 2.1 GB from 178 log files took 16 CPU-seconds, and 17 from a snapshot. `lamina verify` checked one restore of that size, and found no fault.

## File size

A bulk load left 14,769 files of 1 MiB on a node with 14.5 GB. With a limit of 20,000 descriptors, half had no resident metadata, and a terabyte would have exceeded every limit. [Small files protect other commits](ingestion.md#results), of which a restore has none. It now writes files of about 2.2 MB, as does the benchmark's history; more rows might not fit in a commit. Resident tables get five sixths of the descriptors for tables instead of two thirds, and up to 655,000. Imports keep 1 MiB.

## Projection for 70 TB

| Quantity | Derivation |
|---|---|
| 57 TB of files, 450,000 on each of 57 nodes | 0.27 × 3 replicas, in files of 2.2 MB |
| 32 GiB of memory | Metadata is 0.85% of the files. The bottom level may fill 57% of the memory for reads, so `--cache-size` must exceed 14 GB |
| 175 core-hours of restore processes | 9 s a GB. At most 256 parts run at once, so at least 41 minutes |
| 44 log nodes for two hours | Each file passes through three. In [the load of 4 TB](data-size.md#4-tb), 36 took 180 MB/s each, which would need 2.5 hours |
| 10 minutes until three replicas exist | The 38 nodes of the other zones send 1 TB at [55 to 64 MB/s each](refill-rate.md#the-budget), to the 19 of the zone |
| 1.5 to 2.5 hours to refill the node | 110 to 190 MB/s |

## What is not measured

- The projection extends 10.6 GB by a factor of 6,600, and the load of 4 TB by 17.
- The log since the snapshot can be twice the snapshot's size, and beyond 96 files it is merged through the scratch directory. A routine snapshot copies 8 MiB/s on each API node, so with 40 of them 70 TB takes 2.4 days, and the log is never short.
- A part's ranges split on the same three nodes, so balancing may copy some of them during the restore.
- Each flush lists all tables, which takes about 0.4 s with 450,000.
