# Slow log disks in both remote regions delayed every read (fixed)

**Found by** a test of [the gate](../one-round-trip.md) with slow syncs. No release has it.

**Symptom.** In simulated time, with round trips of 30 ms, syncs of 200 ms delayed read versions by up to 370 ms for as long as they lasted. With syncs of 1 s, the leader changed seven times in 30 s, and aborted the transactions in flight each time.

**Cause.** A client submitted early again after any eight verdicts, although those batches had been as slow as the one that failed.

**Fix.** In the leader's region, a batch whose copies took over 160 ms counts as a failure, however it was submitted. The batches that each client sends before it has seen one still delay reads.

**Test.** `TestSlowLogDisksInBothRemoteRegionsDelayNoRead`.
