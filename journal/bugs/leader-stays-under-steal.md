# A leader stays while its host withholds CPU time

Found on separate machines, at 1,100,000 calls a second, with commit 17249d7.

The host withheld 1.6 to 4.2 of the leader's 8 cores, and 0.2 to 0.6 of the next leader's. Raft rounds fell from 290 a second to 130, and then to 11. The leader kept its role until the test killed it. About 280,000 calls failed around that time.

**Cause.** [The policy](../leader-choice.md) compares `lamina_store_scheduling_delay_seconds`. It was 0.4 to 0.7 ms on the leader until the last 3 s, and 0.6 to 1.2 ms on the next leader. So the measure sees a stopped process, and missed this. Probably the host delayed the busy cores, the network's among them, and the measuring thread woke on idle ones. The bare round trip to the leader was 9.7 ms, against 4.7 to the other voters.

**Fix.** [Steal time now sets a lower bound](../leader-choice.md#steal-time) of the measure. `TestMonitorCountsOnlyLastingDelaysThatTheProcessDoesNotCause` has a busy machine with punctual timers. The simulation has no CPU time, so no test of a whole cluster reproduces it.
