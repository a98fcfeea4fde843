# A batch job on other items got payments throttled

**Found** by a model testing the [fix of the overloaded queue](overloaded-queue-collapses.md), which caused it. 400 clients sent transactions of 100 updates, and payments on other items of that table got `ThrottlingException`.

**Cause.** A table had one assignment. A payment that lost on its payer followed it into the job's full queue, and took its merchant along.

**Fix.** Calls of up to 16 actions and larger ones have separate assignments of a table. The bound is a judgment, and was not tuned.

**Test.** `TestFullQueueOfLargeCallsDoesNotThrottleAPaymentOnOtherItems` fails with one assignment. It and 57 other queue and contention tests passed 10 times each.

## Measurements

3 API nodes, 3 store nodes and the generator shared 3 cores of a busy machine. Each run offered 1,000 payments a second for 12 s, and the builds alternated.

| | Before | After |
|---|---|---|
| Failed payments, job on other items | 59% | 0 |
| The same, job with a low priority | 11% | 0 |
| The same, job on another table | Not run | 0 |
| 60 clients of the job write the payers: its commits. No payment failed | 5,504; 3,831 | 6,060; 3,715 |
| 400 such clients: its commits | 1,612; 1,650; 2,544 | 1,008; 1,273; 1,643 |
| Failed payments then | 75%; 77%; 73% | 77%; 69%; 77% |

On 8 cores, a queue that was offered 1.5 times its closed-loop rate committed 145% and 120% of that rate, and then recovered.

## Cost, and what remains

- An overloading job of large calls that writes the payments' own items committed about a third less.
- A job of small calls still shares the payments' queue. With 3,000 clients, 10 updates a call and no priority, 43% of the payments failed. Large calls on unrelated items also share one.
- A full queue ignores priorities.
