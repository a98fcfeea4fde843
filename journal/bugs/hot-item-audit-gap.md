# Writes to a hot item missed the audit log

**Found by** a model testing the store.

**Symptom.** Just after TagResource had set `lamina:audit-writes` through another node, 1,007 of 10,594 committed writes to one hot item had no entry.

**Cause.** The decision came from the descriptor of the call's first, possibly stale, read version. A queue then bound the new descriptor and committed, and nothing decided again.

**Fix.** The call's last binding decides too, and an owner reports its own in the reply. A call that ends before its queue answers needed [another fix](unknown-outcome-not-audited.md).

**Test.** `TestQueuedWriteIsAuditedByTheDescriptorThatCommits`.

**Cost.** One bit in the reply to a forwarded write.
