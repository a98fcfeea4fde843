# A consumer missed new records after fdbrestore

**Found by** a model testing the FoundationDB adapter. Releases 0.1.0 and 0.2.0 have the same code.

**Symptom.** After `fdbrestore` into a new cluster, a consumer with checkpoints elsewhere missed 20 of 21 writes that were acknowledged after the restore, with no error.

**Cause.** Only `lamina restore` closed the restored shards and advanced the version. So a shard that the consumer had finished was open again, and new records got sequence numbers below its checkpoints.

**Fix.** A metadata change gives `\xff/metadataVersion` and the adapter's own metadata key one versionstamp. `fdbrestore` restores the second and ends by changing the first (`RestoreCompleteTaskFunc` in 7.3.69). A starting API node that finds them different advances the version by a day and [the backup's age](fdb-restore-misdates-backup.md), closes the shards, and commits a metadata change. Each step can be repeated. This needs no new key, so it covers backups of earlier releases.

A first version advanced by a constant ten years. A model testing it found that a running `fdbbackup`, which lists a range for each skipped second, then ran out of memory and never became restorable. A second restore also repeated the first one's sequence numbers. Twice the age ordered two restores of one backup, but put that of a newer backup below an older one's. The last sample alone let one slow clock of three skip a year.

**Tests.** `TestNodeClosesShardsOnceAfterAnExternalRestore` and, with the tag `fdb`, `TestRestoreAdvancesTheVersionByTheAgeOfItsBackup`. With the real tools, the consumer missed none of 21 in either case.

**Still open.** Two restores share only the clock, and each recovery puts a cluster's version 100 s further ahead of it. So a second restore can issue sequence numbers below the first one's. Its shards are new, so only a consumer that compares an item's numbers across shards drops records. A term that grows with the date alone would order them, but would skip years of versions. Each restore also adds a day, so the source's backup starts a day below a restore of a restore. The advance is also too small after a source that ran for over a year more, or a fast clock that was in force. An [incarnation number](../incarnation.md#sequence-numbers-on-foundationdb) cannot order them either. The manual gives a step that needs no clock, `advanceversion` to the consumers' highest number. With the real tools it ordered two restores that were 300 s and 25 hours apart in versions. `TestSecondRestoreExceedsTheVersionsOfEarlierRestores`, `TestRestoreExceedsTheVersionsOfItsSource` and, with the tag `fdb`, `TestSecondRestoreExceedsTheVersionsOfTheFirst` are expected to fail.

**Cost.** One recovery of FoundationDB after a restore. A running `fdbbackup` took 51 s to pass a skipped day, and 460 s and 267 MiB for 21 days. Another program's change of `\xff/metadataVersion` counts as a restore, and expires iterators once.
