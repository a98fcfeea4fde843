# A damaged manifest hid rows and deleted tables

Found by a model testing the store.

**Symptom.** One flipped bit in a node's `MANIFEST` gave old balances, and then lost debits on all replicas. On `lamina dev`, the next start deleted 291 of 295 intact tables.

**Cause.** Pebble takes any invalid record for the end of the manifest, and deletes the tables that it then does not know. Without its marker file it starts a new database and deletes all of them.

**Fix.** The engine checks the manifest before Pebble opens it. The file alone cannot tell a truncation or an older copy from an interrupted append, so each sync also stores the manifest's number, length and checksum in `storage/watermark`. A manifest of an earlier release has no watermark at its first start. It must have its first two records and no valid record after an invalid one, and [its tables show](truncated-manifest-before-upgrade.md) the loss of later records at its end.

`lamina dev`, which has no replica to copy from, now exits with an error instead of waiting.

**Tests.** `engine/manifest_test.go` flips a bit and truncates at every offset, and removes or rolls back the markers. `TestDevExitsIfItsStorageCannotOpen` covers the exit.

**Cost.** One more small synced write for each flush, compaction and copied page; not measured. One new file.
