# A blocked standard error stopped audited payments

**Found by** a model testing the store.

**Symptom.** Audited payments stopped while `/ready` returned 200. A read-only key could also flood the audit log.

**Cause.** A call wrote its log entry synchronously. The rate limit covered only denials, and not administrative calls that fail before a right is checked.

**Fix.** The log is written in the background, and those calls share the denials' rate limit.

**Tests.** `TestBlockedDestinationBlocksNoWriteAndLosesOnlyCountedEntries`, `TestKeyWithoutRightsCannotFloodTheAuditLog`.

**Cost.** While the log is blocked, entries beyond 8 MiB are [dropped and counted](../overload.md#other-inputs), audit entries included. A killed node can lose its last entries.
