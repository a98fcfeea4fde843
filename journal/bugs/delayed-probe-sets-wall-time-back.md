# A delayed reply set the wall time back

**Found by** a model testing the store.

**Symptom.** After a pause of the store, with every clock correct, an `AT_TIMESTAMP` iterator, an on-demand backup and a restore to the latest time omitted acknowledged writes.

**Cause.** The leader paired a voter's clock with the time at which the reply arrived, so the wall time lagged by the reply's delay. Clock rounds, which expire after 1.5 s, had already bounded the lag but not removed it. An API node likewise reused a reply that had just arrived, however long it had been under way.

**Fix.** A sample is an interval as wide as its round trip. The leader takes the point nearest to its current wall time, or at first to its own clock. An API node does not reuse a version whose reply took over 1 s.

**Tests.** `TestDelayedProbeRepliesDoNotShiftWallTime` (300 ms behind before, within 1 ms now) and `TestDelayedLeaderStateIsNotRecent`.

**Cost.** One more read version round after a reply that took over 1 s.
