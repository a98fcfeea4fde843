# On FoundationDB, one slow clock of three backdated records after an outage

Found by a model testing the store.

**Symptom.** A node whose clock was 120 s slow restarted during a 13 s pause of FoundationDB. Its first stream records were backdated by the pause. No skipped record was observed.

**Cause.** A new client waited only for samples that were behind its clock. Those ahead of it counted at once, though they predated the outage.

**Fix.** It waits for every live sample that is over 3 s from its clock to change, for at most 3 s.

**Test.** `TestSlowMachineThatRestartsInOutageWaitsForNewSamples`.

**Limit.** If the clock's error is within about 3 s of the outage's length, the old samples agree with it, and the node does not wait.
