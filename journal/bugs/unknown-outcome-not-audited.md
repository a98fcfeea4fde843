# A hot item's write with an unknown outcome missed the audit log

**Found by** a model testing the store.

**Symptom.** Just after TagResource had set `lamina:audit-writes`, a queue committed a write whose call then ended with `OutcomeUnknown`. The audit log had no entry.

**Cause.** The receiving node learned of the [newer descriptor](hot-item-audit-gap.md) only from the queue's answer.

**Fix.** It now knows before any commit. A local queue sets a flag that the caller reads when it leaves. A forwarded write says whether its sender has seen the tag. If it has not, and the owner has, the owner commits nothing and the sender runs the write itself.

**Test.** `TestQueuedWriteWithAnUnknownOutcomeIsAudited`.

**Cost.** One byte in a forwarded write. The writes that are in flight when the tag is set are grouped on their own nodes.
