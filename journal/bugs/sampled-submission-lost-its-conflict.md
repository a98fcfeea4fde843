# A sampled submission lost the keys of its conflict

Found by running the store's tests with [relays](../relays.md) forced on: `TestStoreMatchesModel` got "read version too old" for a conflict. Never released.

**Cause.** One call in 64 through a proxy also goes directly, to measure the latency, and that reply was discarded. The direct copy usually arrives first. If its record was committed before the proxy's copy arrived, the caller got the reply to a duplicate, which has the verdicts but not the keys of the conflicts. Both errors are aborts and are retried, so no write was lost or repeated, but the retry lacked the keys.

**Fix.** The first successful reply counts, also that of a sample. A hedge that overtakes the proxy's reply can still lack the keys, like any repeated submission.

**Test:** `TestSampledSubmissionReportsItsConflict`.
