# A scan failed because of a range that it did not need

Found in a review of the [read-ahead](../api-call-cost.md). Never released.

**Cause.** A round waited for all of its pages, and failed with the first error of any. So a scan with a limit timed out, or was refused, if one of up to 15 ranges after its last row was unavailable, overloaded or had just moved.

**Fix.** Each read-ahead page is a call of its own. The scan waits for it only when it reaches that range with its limits unmet, and abandons the rest. It does not read ahead into an overloaded range. 48 small ranges still take 6 simulated round trips.

**Test:** `TestFailingRangeAffectsOnlyTheScansThatNeedIt`.
