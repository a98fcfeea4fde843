# `verify` and `lookup` trusted an unfinished restore

Found by a model testing the store.

**Symptom.** After an interrupted restore, `lamina verify` printed OK, and `lamina lookup` NOT_FOUND for a committed payment. Without the catalog's range, `verify --timeout 2s` never returned.

**Cause.** Only API nodes checked that a restore was complete. The commands ignored a failure of their first read of the catalog, and three later reads had no deadline.

**Fix.** Every command that reads tables first checks the format and the restore within `--timeout`, and fails on any error. The three reads end after 30 s, as the others do.

**Tests.** `TestCommandsRefuseAnIncompleteRestore`, `TestVerificationEndsWithoutTheCatalog`.

**Cost.** `lookup` and `verify --replicas-only` now need the catalog's range.
