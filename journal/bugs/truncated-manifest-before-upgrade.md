# A truncated manifest of an earlier release opened

**Found by** a model testing the fix of [the damaged manifest](damaged-manifest.md).

**Symptom.** A manifest of 0.1.0 or 0.2.0 that lost its last records before the first start of 0.3.0 opened without an error, and Pebble deleted the tables that those records had added.

**Cause.** Those releases store no watermark, so the truncation looks like an interrupted append.

**Fix.** The tables tell the two apart. Each flush has a table with the node's state, and Pebble deletes that table's staged original only after the manifest's sync. Without a watermark file, a table that the manifest does not list, with a later version than the listed state and no staged original, is damage. Nothing is deleted then. A lost compaction either misses its inputs, which Pebble reports, or changes no row.

**Limit.** If a power loss also undoes the deletion of that flush's staged tables, and only the last record is lost, the files equal those of an interrupted flush. The node then opens at the previous flush, and needs the commit log or a replica for the rest. It answers no newer read without them. `TestManifestWithoutItsLastRecordIsDamageAfterAPowerLoss` is expected to fail. No check of the files can fix it without also refusing the intact directory of `TestInterruptedFlushOpensWithoutAWatermark`.

**Tests.** `engine/unlisted_test.go`. `TestTruncatedManifestIsDamageWithoutAWatermark` replaces an expected failure whose flushes all stored the same state, which a node's flushes of new rows never do.

**Cost.** One more read-only open at the first start. An intact directory [can be reported as damaged](two-kills-look-like-damage.md).
