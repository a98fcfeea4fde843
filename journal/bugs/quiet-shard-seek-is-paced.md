# A seek in a quiet shard waited behind Scans

Found by a model testing [the charge for seeks](stream-page-memory.md).

**Symptom.** Beside Scans, an `AT_TIMESTAMP` seek in a shard of 100 records took 0.75 to 0.9 s. Before that charge it took 0.026 s.

**Cause.** The seek read and paid for up to 1,000 rows before it examined the first. So 64 KiB of records after the timestamp made it a bulk call.

**Fix.** A seek examines up to four reads of 128 KiB, one at a time, before it becomes a bulk call.

**Test.** `TestSeekInAQuietShardIsASmallCall` in `internal/api/protocol`.

**Cost.** Those reads are not paced, and a long seek takes three more store round trips.
