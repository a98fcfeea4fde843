# Continuing an export from the stream

## Problem

A consumer loads an export and then follows the stream. With `AT_TIMESTAMP` it [missed the writes in flight](bugs/export-and-stream-miss-writes.md) at the exported second. Both ends need the same cut of the commit order: the last version whose commit time is before that second.

## The manifest's sequence number

| Option | Assessment |
|---|---|
| Store each second's last version in the log files | Exact, but a new file format, and no answer for the chains of earlier releases. Not built |
| The view's lower bound | The start of the merged file that holds the cut, so 16 s to over an hour of repeats. Not built |
| Take the version from the stream's own keys | Chosen |

An unmerged log file has one second, so its name gives the cut. Only the last file of a state can hold writes from both sides. It records each write's second, and every stream key ends in its version. So the highest version among its stream keys of earlier seconds separates the records exactly. That costs one scan of a part of one file, at most 128 MB, when the export finishes. The scan covers all streams, so one number serves for all tables. Two exports of one second can have different numbers, before and after a merge, with no record between them.

## `AT_TIMESTAMP`

| Option | Assessment |
|---|---|
| Always start 5 s earlier | Complete unless the clock jumps forward during a commit, but it repeats a million records at the peak, and changes every table's iterators. Kept only as the fallback |
| The store stamps each record with its commit time | Exact everywhere, but it changes the record format, storage and the feed, and FoundationDB cannot do it. Not built |
| Compute the version from a later one, since time gains at least 99% of the versions | An inference that is early by 1% of the distance and by every downtime. Not built |
| Read the backup's files, as the export does | Each of up to 1,024 iterators would list the bucket, and fail with it. Not built |
| The backup's coordinator stores each second's last version | Chosen |

The coordinator already has the steps of each second and commits once a round, so this adds one small row a second and no commit. The rows expire with the backup's horizon. Only a table with point-in-time recovery uses them, or one that [was exported while it had it](bugs/export-then-disable-recovery.md). There an iterator starts at a whole second, as the export ends at one, so a fractional time returns up to a second of earlier records. That was preferred to a silent gap.

The fallback applies to a second that is not saved yet, that 0.3.0 saved, or that a clock reset repeated. The first version lacked the last case, and skipped the records of the first pass. The fallback starts 6 s earlier, and relies on the sequencer to [abort a write across a jump of the time](bugs/commit-across-time-jump.md). The manifest's number needs no such rule.

## Results

Simulated store, 448 writes whose commits are delayed by up to 1.5 s, one split, a rollover every 4 s, and an export at each second:

| | Missed in one export | Repeated |
|---|---|---|
| Before, whole seconds | up to 12 | 0 |
| Before, 0.7 s into a second | up to 31 | 0 |
| After, by time or by number | 0 | 0 |

Real processes, 2 API and 3 store nodes on four busy cores: 16 writers of two-item transactions for 36 s, one split, a rollover every 8 s, and six exports. One run each.

| | Items | Missed, for each export | Repeated |
|---|---|---|---|
| 0.3.0, `AT_TIMESTAMP` | 24,548 | 2, 2, 2, 0, 2, 8 | 0 |
| After, by time or by number | 26,968 | 0 | 0 |
| Written and backed up by 0.3.0, exported after an upgrade; by number | 55,522 | 0 | 0 |
| The same, by time | 55,522 | 0 | 5,632 to 9,386 |
