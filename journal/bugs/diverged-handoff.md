# Storage with lost commits rejoined after a forced recovery

Found by a model testing the store.

**Symptom.** On 0.2.0, API nodes returned 110 and 120 for a balance that `lamina recover` had left at 100. No log named the refused nodes.

**Cause.** Only the subscription checked that a node's version was in the commit order. The replay of a handoff log did not. The subscriber also dropped the refusal without logging it.

**Fix.** 0.3.0 already writes no handoff log, and its catch-up copies rows from before a recovery in full. Such a node now also ignores the handoff logs that 0.2.0 has left, and logs the refusal.

**Test.** `TestNoCatchUpKeepsRowsFromBeforeAForcedRecoveryReadable`.
