# Discarding one range made a restored cluster incomplete again

**Found by** a model reviewing [the check of a restore's completion](verify-during-restore.md).

**Symptom.** Without the row that records a restore's progress, API nodes, `verify` and `lookup` refused the cluster as being restored. The status advised a second restore, which would have started over the newer data.

**Cause.** That row was the only record of the completion, and `lamina discard-ranges` can give it up.

**Fix.** `lamina restore` also records the completion in the topology. If it is interrupted before that, any API node does so before it serves. From then on the check needs no row, and a restore does not start again.

**Test.** `TestRestoreStaysCompleteWithoutItsProgressRow`.

**Cost.** One more method, and one more field in the topology.
