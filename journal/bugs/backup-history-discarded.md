# Backup history was lost by default

**Found by** a model testing the store.

**Symptom.** One API node's shorter `--backup-retention` deleted history. A 45 s unmount ended all earlier table recovery, although the files returned. A restored cluster could not restore the on-demand backups that it did not know.

**Cause.** Expiry used one node's retention. A permanent flag in the store recorded the missing files, and only the store listed the on-demand backups.

**Fix.** The longest retention of the last 24 hours applies. The [audit](../backup-audit.md#options) recomputes the losses from the files, and a restored cluster lists the location's backups. A [late mount](late-mount-ends-chain.md) needed another fix.

**Tests.** `TestOneNodesOptionsDiscardNoHistory`, `TestLongerRetentionLastsADayBeyondItsNode`, `TestUnmountKeepsTheEarlierTimes`, `TestRestoredClusterListsTheBackupsThatTheLocationHas`.
