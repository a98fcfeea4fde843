# The upgrade test started its load before the old API nodes listened

**Found** in CI: `TestUpgradeUnderLoad/0.1.0` reported 14 s of failed calls, against a limit of 5 s.

**Cause.** One API node of 0.1.0 began to listen 3.7 s after its start, for an unknown reason. For an earlier release, the test waited only for `lamina status`, so the load got refused connections in its first 3.3 s. The test measures from the first retryable error to the last. The upgrade began at 14.0 s, and its own errors ended at 14.2 s.

**Fix.** The test waits for each API node's `/ready` before the load, as it already did for the current build. Its limit and its measure are unchanged.
