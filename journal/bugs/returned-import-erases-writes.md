# An import that returned after its completion erased later writes

Found by a model testing the operator's tools.

**Symptom.** `lamina accept-outdated` set the catalog back to the middle of a finished import. The import ran again, and all 200 updated balances became those of the file, also in ranges that were never lost.

**Cause.** No job asked whether ranges had been reverted since it began. Reading found the same in a table restore and in a merge job. A returned backup or export could fail and delete its finished files, and a deferred clear deleted the new chunks of a table that had returned. Backfills and sweeps check each item in their own transaction, and need no change.

**Fix.** An incarnation records whether it reverts ranges, and work that began before one does not continue.

| Work | Outcome |
|---|---|
| A load that had completed | Its table is activated as it is. Completion writes two marker rows, far from the catalog |
| A load with no marker and no item | It fails |
| A load with no marker and some items | It fails, and the table is renamed. It may be partial, or its markers may be lost too, so it can be neither served nor deleted |
| An on-demand backup | It is complete if its manifest exists, and otherwise fails |
| An export | It fails, and its files remain |
| A deferred clear | It spares the prefixes of live tables |

Restarting the load was rejected because no place for a marker is certain to survive.

A model testing this fix showed the same loss after `lamina recover --accept-diverged-storage`, which left 0 of 60 updates. That recovery now counts as a reversion too; see `TestOnlyARecoveryThatAcceptsDivergedStorageRevertsRanges`.

**Cost.** Each transaction of a load makes one call to the leader; the effect on speed was not measured. Two rows for each loaded table, and optional fields in the descriptor, the sort and the incarnation. Either command fails the operations that really are in progress, even if it touches none of their ranges.

**Tests.** `TestLoadThatReturnsAfterItsCompletionChangesNoItem`, `TestImportWithoutItemsFailsAfterAReversion`, `TestBackupAndExportThatReturnAfterTheirCompletionKeepTheirFiles`, `TestDeferredClearSparesATableThatHasReturned`.
