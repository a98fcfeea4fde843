# Two kills of an earlier release can look like damage (open)

**Found by** a model reviewing [the check for a truncated manifest](truncated-manifest-before-upgrade.md).

**Symptom.** 0.1.0 or 0.2.0 is killed during a flush, and again while its next start opens storage. If 0.3.0 starts next, it reports the intact storage as damaged. Nothing is deleted by the check. On a single node, delete the table that the error names, or start and stop the earlier release once more before the upgrade.

**Cause.** The second start deletes the staged table before Pebble deletes its other link. In between, the files equal those of a manifest that has lost a completed flush.

**Why it stays.** Accepting those files would accept that loss too. Accepting only tables that are older than Pebble's newest `OPTIONS` file covers just the end of that interval, and would miss a truncation after an ordinary restart.

**Test.** `TestInterruptedFlushOpensAfterAnInterruptedOpen` is an expected failure. It has the files of `TestTruncatedManifestIsDamageWithoutAWatermark`.
