# A steady load of large items kept splitting shards

**Found by** a model reviewing the [split by bytes](shards-ignore-record-bytes.md), before its release.

**Cause.** A 400 kB record adds about three load samples at once. The threshold still took the samples as independent, so it was about two standard deviations above the limit instead of four. Each false split aborts writes, delays consumers and is permanent.

**Fix.** The planner gets each record's count, and scales the variance by the shard's mean weight. Small records have the same threshold as before.

**Measured** on the planner alone, with Poisson arrivals on uniform keys and one seed. The first three loads need 83 shards, and the last 8. A cell has the shards, and in parentheses the splits.

| Record size in a page, and load | Before: 10 min | 24 h | After: 10 min | 24 h |
|---|---|---|---|---|
| 400 kB, 150 a second | 211 (37) | 376 (81) | 85 (1) | 107 (5) |
| 800 kB, 100 a second | 308 (63) | 582 (155) | 92 (1) | 109 (4) |
| 800 kB, 200 in a burst each minute | 102 (4) | 375 (84) | 92 (1) | 92 (1) |
| 400 kB, 15 a second | 23 (7) | 29 (10) | 9 (1) | 17 (3) |

**What remains.** A burst counts as the rate of its 2 s window, so 25 items of 400 kB at once give a stream 8 shards.

**Test.** `TestSteadyLoadOfLargeRecordsStopsSplitting` in `internal/table/stream`.
