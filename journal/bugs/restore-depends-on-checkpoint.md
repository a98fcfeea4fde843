# A restore depended on the checkpoint and on unrelated files

**Found by** a model testing the store.

**Symptom.** With the checkpoint missing, `lamina backup verify` exited with 0 if an on-demand backup existed, and `latest` silently became an older chain. A stray `.DS_Store`, or damage to an older chain, blocked every restore.

**Cause.** A chain was known only by its checkpoint, which is overwritten each second. An error anywhere in the location failed the whole listing.

**Fix.** The [file names](../backup-audit.md#options) determine the restorable times. Stray files and other chains' damage are ignored. If the latest time is lost, the error lists the times that remain.

**Tests.** `TestLatestTimeSurvivesUnrelatedDamageAndIsNeverAnOlderChain`, `TestEveryReportAgreesWithTheFiles`.
