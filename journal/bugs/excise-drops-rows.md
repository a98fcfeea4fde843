# A failed read during an excise dropped rows

**Found by** a model testing the store.

**Symptom.** Five flipped bits on one node made 58 of 400 consistent reads old, and a debit of 60 from a balance of 0 succeeded. The status was healthy. One transient EIO during a range move also dropped rows.

**Cause.** Pebble v2.1.7 ignores a failed seek in an excise, and drops that side of the table. Every range copy and repair excises.

**Fix.** A read that fails during an excise keeps the manifest from being written, and the node reopens its database. A repair fetches rows before it drops any, and replicas are compared in the background. See [failed reads and repair](../damage-repair.md).

**Tests.** `TestNoFailedReadChangesARow`, `TestReadErrorDuringARangeCopyLosesNoOtherRow`, `TestRandomFaultsOfOneDiskChangeNoResult`, `TestScrubRebuildsAnOutvotedReplica`.
