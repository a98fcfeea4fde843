# Merging the backup's log

**Problem.** Each of a restore's 256 parts read every log file, a million a day at the peak. That was estimated at 11 hours to 4 days from S3. [The first design](backup.md) had rejected merging for its CPU.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Merged files with each key's last value, beside the originals | Stores the log twice, 280 TB more at the peak, or leaves old times slow. The audit would list 35 million names |
| Copy compressed blocks into files by key range | No CPU, but it does not help small files, and a reader still merges a million sorted runs |
| A run of several files, one for each key range, with a manifest | A reader fetches less index, but a merge is no longer one atomic write |
| **One sorted file with each key's last value in each second; delete the inputs** | Chosen. It is just a longer log file, and its block index partitions it by key |

## Results

`go test ./test/backup -run '^$' -bench Restore -benchtime 3x`, on 3 cores of a busy machine, times the real `lamina restore` of 100,000 log files. It alternates between a directory and an S3 mock that delays each request by 20 ms, and that shares those cores. The last 7,200 merged inputs are still present, as in a running backup.

| Data | Directory (s) | Bucket (s) | Ratio | Requests |
|---|---|---|---|---|
| 50 rows a file, and a snapshot of 2.5 million rows | 5.07, 4.15, 4.42 | 5.12, 5.31, 5.40 | 1.16 | 858 |
| 5 rows a file | 0.73, 0.82, 0.85 | 1.21, 1.22, 1.25 | 1.53 | 115 |
| 1 row a file | 0.70, 0.62, 0.60 | 1.16, 1.09, 1.13 | 1.75 | 53 |

The first row used a disk, and all other runs a file system in memory. Each step by itself, without a snapshot:

| Step | Ratio and requests, 5 rows a file | 50 rows a file |
|---|---|---|
| Everything but the merges (one run: 14.4 s and 177 s) | 12.3; 800,793 | |
| Merges only | 1.93; 331 | 1.59; 1,975 (on a disk) |
| The command plans once instead of twice | 1.63; 290 | 1.55; 1,934 |
| The parts share the files' indexes | 1.49; 115 | 1.27; 784 |

Two guesses gained nothing and were dropped. Eight requests in flight for the snapshot (in commit b8f0eb1) gave 1.18 on 10 million rows, against 1.11 with one: a part merges more slowly than 1 MB in 20 ms. Keeping 1,024 idle connections instead of the SDK's default gave 1.26 against 1.25, though the mock has no TLS.

Looking up the chunks of 64 items at a time cut a table restore of 300 large items from 266 round trips to fewer than 30.

## Cost

One profile of `lamina dev` at 1,084 payments a second, over 80 s, had 3.85 s of CPU in writing the log and 3.41 s in merging it once: **39 µs more for each payment**, 3.4% of that process. The peak needs one level of merging, and this load two. Merges run at the priority of background work.

While 8.5 GB were ingested in 87 s on the same 3 cores, the backup's lag stayed within 4 s. No restore of the real size, or from real S3, was timed.
