# The bulkhead turned a brief pause into lasting refusals

**Symptom.** In simulated time, three replicas served 6,000 reads a second and got 5,000, with 0.5 ms for each read and a latency of 8 ms. After a pause of 100 ms, reads were refused until the load ended. Without the bulkhead, none was. With 0.1 ms for each read, pauses of up to 500 ms at the same utilization caused no refusal.

**Cause.** The limit fell whenever one message had waited 20 ms. Near the capacity that happens without a standing queue, so the limit held the nodes below the offered rate.

**Fix.** A long wait lowers the limit only if every message of that node has waited at least 2 ms for the last 50 ms.

| A long wait counts | Refused reads of 25,000 after 100 ms, in five runs | After 300 ms | Failures of `TestOverloadedRangeDelaysOnlyItsOwnReads` |
|---|---|---|---|
| Never (no bulkhead) | 0 | 0 to 80 | Not run |
| Always (before) | 1,188 to 3,262 | 2,403 to 3,928 | 0 of 150 |
| After 100 ms of waits of 20 ms | 0 | 0 to 1,869 | 4 of 150 |
| After 50 ms of such waits | 0 | 0 to 1,604 | 2 of 150 |
| **After 50 ms of waits of 2 ms** | 0 to 522 | 0 to 1,938 | 0 of 300 |

**Test.** `TestOnlyAStandingQueueLowersTheBulkheadsLimit`.

**What remains.** Such slow reads can still be refused after a pause. The bulkhead has at most half of the slots, and its reads then move in large messages that leave the nodes idle between them.
