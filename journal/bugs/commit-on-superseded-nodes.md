# A commit was held only by superseded processes

**Found by** a model reviewing the fix of [the commit on drained nodes](commit-on-drained-nodes.md), and shown in a simulated cluster.

**Symptom.** Three log nodes were cut off from the leader and replaced in turn, under the same names. A client with an old topology appended to the former processes, and its commit was acknowledged. Later reads failed, since no current log node had the batch.

**Cause.** The leader checked a batch's holders by node id, which a replacement keeps.

**Fix.** Each confirmation of an append names the epoch at which its process registered. The client and the leader count only those of the registered process.

**Test.** `TestBatchOnSupersededLogNodesDoesNotCommit`.

**Cost.** One more number for each holder in three messages; no stored format changes. A batch in flight while its holders restart may be evaluated twice.
