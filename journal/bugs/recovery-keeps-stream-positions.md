# A recovery kept cursors valid, and reopened finished shards

**Found by** models testing recoveries.

**Symptom.** After a forced recovery or `accept-outdated`, a feed continued with undone payments and no error. A consumer that had finished a shard whose split was undone missed every later record. After `discard-ranges`, a closed shard never ended.

**Cause.** Only a restore marked the streams. A shard ends at a row of its log, which the discarded range had held.

**Fix.** A cursor's scope includes the incarnations, so the feed stops and names the position from which to continue. Maintenance closes the open shards as of the incarnation's first version, and rewrites the end markers of the closed ones. A child continues its parent's log, so the records since that version become the child's, and no writer waits.

**Cost.** One call to the sequencer's leader each second from maintenance, and one for each load of a feed's streams. A consumer that reads new records before the closing gets them again from the child. Each such closing uses 4 million of a stream's 2 billion shard numbers. The incarnations of earlier releases expire nothing.

**Test.** `TestConsumersContinueAfterAForcedRecoveryThatUndoesARollover`, `TestRecordsAfterAnIncarnationBelongToANewShard` and `TestClosedShardEndsAfterItsLogWasDiscarded`.

**Still open.** After `accept-outdated` or `discard-ranges`, the feed accepts a plain sequence number, because nothing records which versions were lost. Nor is a stream repaired whose descriptor and shard events were set back to different versions.
