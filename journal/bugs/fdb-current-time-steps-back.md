# On FoundationDB, a restart beside a slow clock set the current time back

Found by a model testing the store. It came from [an earlier fix](fdb-clock-samples-stop-writes.md), and is in no release.

**Symptom.** One of two API machines had a clock 60 s slow, and the other was down for 15 s. Stream timestamps stepped back 60 s, and `AT_TIMESTAMP` skipped up to 209 records. With a clock an hour slow, all writes were refused after the restart.

**Cause.** Ten seconds after a machine stopped, the remaining clock became the current time, however far behind it was. The restarted machine then continued that time. A property test found a second case: the published time was advanced by store time, so after an outage the slow clock seemed to continue it.

**Fix.** The published time now bounds the current time from below. It advances with store time while one clock runs and a stopped machine's sample is ahead of it. Otherwise it advances at half speed, so an error of up to 15 minutes is corrected without a step back. To choose between two clocks, a running client advances the published time by its monotonic clock.

**Test.** `TestRestartBesideSlowClockKeepsCurrentTime`, `TestOutageDoesNotSelectSlowClock`, and `TestInvariantsHoldUnderRandomFaults`, which uses seeded stops, restarts, outages and clock jumps, at least 15 s apart.

**Cost.** If a fast clock is in force and its machine stops, one remaining machine follows it for 10 minutes, not 10 s. The samples are the same as when a correct machine stops beside a slow one, and a refused write is better than a skipped record.

**Limit.** An error above 15 minutes is still corrected by a step back, as in 0.2.0, because it refuses writes.
