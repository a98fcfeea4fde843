# A commit was held only by drained nodes

**Found by** a model testing the store.

**Symptom.** API nodes were cut off while all three log nodes were replaced. Their first writes afterwards were acknowledged, and after a restart of the store no item was readable.

**Cause.** Only the client's copy of the topology kept a batch away from drained nodes. The leader ordered a batch on whichever holders the client named.

**Fix.** The leader counts only holders that accept batches in its own topology, on both submission paths. With too few copies or zones it orders the batch with every transaction aborted, and the API node evaluates them again. A draining node does not count either, since its removal can precede the report of its last append.

**Test.** `TestBatchOnDrainedLogNodesDoesNotCommit`.

**Cost.** A batch in flight when a drain starts may be evaluated twice. The leader looks up each batch's holders; the time was not measured.
