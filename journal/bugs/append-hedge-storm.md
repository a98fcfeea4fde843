# A failover caused a storm of hedged appends

Found on separate machines: 30 log nodes, 80 storage and 80 API nodes, at 1,100,000 calls a second. The leader was killed, and another was elected after 0.23 s. Almost no call was answered for 2.5 s, and 95,724 failed.

**Cause.** Reads had a hedge budget, and appends had none. The log nodes' loops were 66% busy, so the backlog of the failover delayed every append beyond its hedge delay. A batch then added three appends, with their pushes, at least every 100 ms, up to 16. The hedge delay follows the answers, by 3% for each, so it rose too late.

| Evidence, in the 3 s after the kill | Before | Then |
|---|---|---|
| Latency of an append | 19 ms | Rose steadily to 1.7 s |
| Finished batches of an API node per second | 80 | 47 |
| MB/s that a log node wrote | 24 | 24 |
| Memory of a log node | 440 MB | 720 MB |
| Log nodes whose report timed out | 0 | 21 of 30 |

**Wrong guess: the relays**, which were new in that run. The new leader committed in 9 ms, a version took 18 ms and a storage node changed its order source about once. The version waits and pulls rose only while the pushes were late.

**Fix.** Appends have a budget too: a burst of 16 hedges, then one for every second batch. A batch that gets none waits for its appends, and asks again. A batch that lacks only one copy, clusters with fewer than five log nodes, and appends to other regions are exempt. The first version lacked the first exemption: when 20 of 60 log nodes fell silent, a commit took up to 2.4 s instead of 0.21.

| In simulated time: 15 log nodes, 66% busy, 20 clients; three runs | Appends per batch | Longest commit |
|---|---|---|
| The second after a failover, before | 6.4 to 7.2 | 631 to 752 ms |
| After (four runs) | 3.7 to 3.9 | 236 to 329 ms |
| The first second of load, before | 9.5 to 9.6 | 996 to 1,030 ms |
| After (the first version) | 3.6 to 3.8 | 106 to 115 ms |

**An idle client still walked through a silent zone.** A batch prefers a zone that has no copy, and a client with one batch in progress knows no other silent node. With 20 silent log nodes of 60, it spent all 16 appends there, and its commit took 3.2 s. A batch now avoids a zone in which two of its appends are overdue and none is confirmed. The longest commit of the busy clients fell too: from 206 to 209 ms to 30 to 32 with 60 log nodes, and from 38 to 21 with 15. The test's limit had been raised to 500 ms for the 60 nodes, and is 100 ms again for both sizes.

On separate machines, the leader's kill then [failed no call](../where-the-time-goes.md#1830000-calls-a-second), at 1,250,000 and at 1,830,000 calls a second.

**Tests:** `internal/store/client/append_hedge_test.go`.
