# A truncated manifest of an earlier release opens

**State.** Open. It remains from [the damaged manifest](bug-damaged-manifest.md).

**Symptom.** A manifest of 0.1.0 or 0.2.0 that lost its last records before the first start of 0.3.0 opens without an error, and without the tables that those records added.

**Cause.** Those releases store no watermark, so the truncation looks like an interrupted append.

**Fix to try.** When there is no watermark, keep the tables that the manifest does not name until the node has confirmed that the commit log covers everything after its durable version. Report damage if it does not.

**Test.** `TestTruncatedManifestIsDamageWithoutAWatermark` in `internal/store/storage/engine`, an expected failure. It removes the watermark of a current database.
