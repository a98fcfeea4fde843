# An ordinary first restore repeated stream records

**Found by** a model that reviewed the [records of restores](../incarnation.md#shard-ids). No release had it.

**Symptom.** A consumer had all 28 records of the source. After the first restore that it ever used, it got them again under new shard ids:

| Before that restore | Deliveries | Message |
|---|---|---|
| A rehearsal, which the production checklist asks for | 53 | None |
| The location was read-only, as a replica of a bucket is | 56 | A warning |
| Another user had created `restores/`, or an unrelated file was in it | 56 | A warning |

In production that is up to the whole stream retention, for every consumer. Release 0.3.0 repeated none.

**Cause.** Each restore counted as one that consumers had used, and so did each failure to write or read a record.

**Fix.**

- A restore is a rehearsal, and writes nothing, if its source still extends the backup when it ends. The documented restore stops the source first.
- Only a record renames shards. A restore that cannot write its own still reads the others.
- A record is a file's name, so it cannot be damaged. A failed listing stops the restore, which can be resumed, unless the cause is a directory's permissions.
- The command warns when it leaves no record, and names each table whose shards it renames.

| Alternative, not built | Why not |
|---|---|
| A flag for rehearsals | The rehearsals of existing runbooks lack it |
| The second restore checks whether the source has run since the first | A source that returns after a real restore would hide that restore |

**Cost.** A restore ends up to 3 s later, if the source has not been idle for that long since the command began. Two restores from a read-only location [miss records](iterator-survives-second-restore.md) again, as under 0.3.0, and so do two whose first ran beside its source. They have the input of a first restore, which is far more common. The test of the read-only case is now an expected failure.

**Tests.** `TestFirstRestoreRepeatsNoRecord` and `TestConsumerMissesNoRecordAfterARecordedRestore` in `test/backup`.
