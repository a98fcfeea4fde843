# Groups starved bulk calls, and bulk calls had groups refused

**Found by** a review of the [one memory account](../queue-pipeline.md#memory) for calls and groups (`b7c7090`), and reproduced in simulated time. No release had it.

| Symptom | Cause | Fix |
|---|---|---|
| Two queues of wide items, or 20 of large ones, kept every bulk call of their node from starting, stream reads included. About 300 of 500 calls were refused in 5 s, and the p99 was 2.5 s | Groups always had the first claim, and one was always waiting | The first claim holds only while groups have at most a quarter of the memory. What they free above that goes to the calls first. All 500 calls then succeed, with a p99 within three groups' duration |
| Under a flood of bulk calls, a group that needed to wait was refused at once. That throttled all its calls, small payments too | Waiting groups shared the bound of waiting calls, which the flood kept full | Groups may wait up to twice that bound |
| The deletion of expired wide items was outside every bound of the node's memory | It has no ticket, and the removed semaphore had been its only bound | It pays for chunks and attributes as a group does |

Strict alternation between groups and calls was not built. A flood of scans would then limit a node to one group with large items at a time.

**Tests.** `TestGroupsAndCallsDoNotStarveEachOther`, `TestGroupWaitsForMemoryWhileFurtherCallsAreRefused` and `TestExpiryOfAWideItemWaitsForTheMemoryOfCalls`.

`TestOversizedGroupAndOversizedDirectCallDoNotOverlap` had become weaker: it passed with groups that paid nothing, because the queued call's own ticket kept the other call out. It now also runs with a small queued call, in both orders.
