# What a backup can restore

**Problem.** Restores from intact files were exact, but every report trusted the checkpoint. One lost log file, or a copy to a new location, left the status healthy and the times listed. `verify` passed without a checkpoint, a stray `.DS_Store` blocked every restore, and a 45 s unmount discarded all earlier table recovery for good. [Backup](../docs/design/backup.md#knowing-what-can-be-restored) describes the result.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where the truth is | Flags in the store, set when damage is seen. 0.2.0's one such flag is what made the unmount permanent | The file names. The audit recomputes the losses each time |
| How to heal | A new chain. The old one could never be joined to it | A new snapshot in the same chain, so a file that returns closes the loss |
| The checkpoint | Two alternating copies, or one for each second. A rollback or a partial copy defeats them alike | Not needed: a log file's name says whether it completes its second |
| `latest` after a loss | The newest time that works. That silently drops payments | An error that lists the windows |
| Different retentions | Refusing to start a node, which blocks any rolling change | The longest of the last 24 hours |
| A table without recovery | Allowing RestoreTableToPointInTime, where DynamoDB returns an error | An operator's command |

Listing finds missing files, but not flipped bits. Reading 35 days of the peak log, 280 TB, is not affordable, so the audit reads 1 MiB/s: all of a small backup in each pass, and a sample of a large one. Merges read every new log file once anyway.

## Checks

`TestEveryReportAgreesWithTheFiles` applies ten kinds of fault to the location. After each round it compares `list`, `verify` and real restores with a model, and then the status. 150 seeds passed.

**A wrong guess.** Files are uploaded in parallel, so a hole just after the checkpoint is normal. The first version called a hole a loss if a file lay 10 s beyond the checkpoint, believing that a round spans 5 s. That constant was only a lower bound: a round that caught up could span minutes. About 1% of the simulation's backup seeds reported a false loss. Rounds are now cut at 5 s, which also keeps one failed write from repeating minutes of work.

**A slow first snapshot.** `TestRestoreAfterBenchmarkUnderFaults` failed in seven of 13 runs. SeaweedFS stalled its first uploads for 5 to 13 s while it created volumes, so the snapshot ran into the faults, and each new owner began the first 64 MB file again. A file now also ends after twice its nominal duration. That was not enough, nor was one upload in advance or a single volume. The test now waits for the first snapshot before it sends payments.

**A false alarm.** One simulation seed found 28 rows fewer in the backup than in the store, just after the leader had been cut off. A delayed probe sets the store's clock back, and the check ended its second by that clock, while the backup's times never decrease. With forced steps of 300 ms, that check failed the same way in three of six seeds, and one that assigns times as the backup does passed all six. The seed itself was not reproduced.

## Retries after a table restore

A token's record outlives its tables, so a retry answered "paid" for a payment that the restore had undone.

| Option | Verdict |
|---|---|
| Apply the undone write again | Wrong if only one of its tables was restored, or if a second restore brings the first write back. It would also make records mutable |
| Store the commit version in each record | Exact, but 10 bytes and a new kind of mutation for every payment |
| Refuse every retry on a replaced table | Safe, but refuses the payments that exist |
| **Compare the record's time with a time in the restored descriptor** | Chosen. No cost unless a call is a replay |

The record's time precedes the commit by up to 5 s, which would leave 5 s of kept payments in doubt. Reading the tokens that committed just after the restored second narrows that to the writes in flight. Those get the error too, which is never a false success.

## Streams after a cluster restore

Closing the open shards was not enough. A consumer lists only the shards after the last one that it knows, and the new children reused the numbers of the source's lost ones. Without the skip in the numbers, the test's consumer still misses records.
