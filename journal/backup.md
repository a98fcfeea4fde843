# Continuous backup and restore

**Problem.** A wrong Time to Live attribute emptied a protected table in 2.3 s with no way back, and 7 of 8 Scans under traffic gave a wrong ledger total. A backup has to keep up with 75,000 payments a second, which is 355 MB/s of mutations, and 4 TB, without delaying a commit. FoundationDB's scheme, range copies at different versions plus the ordered log, was the starting point. [Backup](../docs/design/backup.md) describes the result.

## Who saves the log

Only the chosen option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| One replica of each range saves what it applies | Every split, move and failover needs a handover without a gap, inside the storage engine. |
| Workers own key ranges and pull slices | A log node decodes each batch once per worker: 40 times at full size. |
| Log nodes upload their segments | Three copies of each batch, aborted transactions included, and the verdicts and corrections are elsewhere. |
| **Workers take spans of versions and pull whole batches** | Chosen. Each batch is read once, and the range map is irrelevant. The price is paid at a restore, where every key range opens every log file. |

Compacting log files in the background would lower that price, but would rewrite the log about three times: an estimated 90 µs per payment, of a budget of 150. The reader merges through temporary files instead, so the cost falls only on a restore.

**Holding the log.** Lowering the trim version would have delayed drains and made the status count restarted log nodes as failures, and a new leader would have forgotten the hold just when a failure makes storage flush. So the hold is local to each node and stored. Five minutes is set by the sequencers' memory, about 2 MB of order records a second at the peak.

**No fencing.** A log file's content follows from its name, so a replaced coordinator is harmless. That reasoning failed in one case, found by review: a cluster started from older disks continued its old chain with other commits, and a second that the rollback had undone restored 5 items instead of 10, silently. The coordinator now starts a new chain when the checkpoint is not a step of its own order (`TestRolledBackClusterStartsItsOwnBackup`). The first version also kept its lease while it failed, on the wrong guess that any node would fail alike; a missing mount is one node's.

**The library.** gocloud.dev/blob was not tried. The AWS SDK's S3 client was enough, and directories go through the project's own synced writes, on the same file system interface as the simulation.

## Cost and lag

32 cores, 3 API and 6 store nodes, 1 million accounts, `peak` at 60,000 calls a second for 20 s, with the backup in a directory on the same disk. It was enabled at the start of the 20 s, so they include the first snapshot, which added 75 to 80% to the log's bytes; in steady state snapshots add at most 50%. The runs alternated.

| Round | Payments per CPU-second without | With | Write p99 without / with (ms) | Latest restorable time, mean / worst lag (s) |
|---|---|---|---|---|
| 1 | 654 | 617 | 393 / 59 | 0.81 / 1.25 |
| 2 | 689 | 644 | 53 / 44 | 0.82 / 1.27 |
| 3 | 674 | 683 | 57 / 17 | 0.79 / 1.28 |

The medians differ by 4.5%. The host withheld CPU in all runs but the last, so the latencies say nothing about the backup. The lag was sampled through DescribeContinuousBackups, about four times a second.

## Restore speed

The same machine, with 2 million accounts and 1 million payments (five indexes): 8.1 million rows, 1.6 GiB. The baseline is the benchmark's loader, 128 concurrent BatchWriteItem calls, with no backup running. The aim was three times its speed.

| Round | BatchWriteItem (s) | Both tables restored (s) | `lamina restore`, creating the cluster included (s) |
|---|---|---|---|
| 1 | 17.0 | 11.7 | 5.8 |
| 2 | 17.5 | 10.3 | 6.3 |
| 3 | 14.2 | 10.8 | 4.9 |

**Both miss it**: 1.3 to 1.7 times, and 2.8 to 2.9 times. Variants of the table restore were then timed in another series of runs, where loading took 12.6 to 17.4 s:

| Variant | Three runs (s) |
|---|---|
| 8 jobs per node and 8 batches in flight, instead of 4 and 4 | 7.6, 9.5, 9.7 |
| Writes sorted in windows of 16 MiB (commit 7c7f716) | 15.6 on a disturbed host, 7.7, 7.7 |
| Both | 7.9, 8.3, 8.3 |
| Both, with a quarter of the initial ranges and no yielding to calls | 8.4, 7.2, 7.0 |

Sorting probably helps, but its runs are inside the range of the unsorted ones, so it was removed. More concurrency mostly makes placement shed commits because storage is behind. A restore saves the API nodes' work, but writes the same rows through the same log and write buffers as BatchWriteItem, and store nodes used 70% of its CPU. A table restore also has index entries in random order, and is itself backed up, which took a third of the API nodes' CPU. Three times needs storage to ingest sorted files, and the backup to know of them.

## Checks

- `TestRestoreAfterBenchmarkUnderFaults` passed with three seeds against SeaweedFS 4.18. One restored 12,400 payments, of which 12,328 had been acknowledged before the chosen second.
- The simulation found no wrong row in its first 80 seeds. Two of them had nothing to compare, because their faults began before the first snapshot; it now waits for that.
- Terraform 1.15.5 with the AWS provider 6.46.0 enabled and disabled recovery, restored a table and exported one, with an empty plan after each step.
- Nothing larger than 1.6 GiB was restored, and the backup has not run on separate machines.
