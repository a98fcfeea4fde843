# The write path's state machine, and the store's capabilities

## Problem
"Never charges twice" rested on a struct of 21 fields that six files changed, and on five retry loops, with a sixth for schema calls. One flag, set in four places, separated "failed" from "unknown", and it was wrong for a refused retry. The top of `internal/table` had five jobs that could all reach each other's state.

The store had four optional interfaces. One of them also stood for reservations and exact conflict keys, the model implemented none, and the fault injector hid them. So 65 of 73 table tests ran only FoundationDB's path.

## Options
| Option | Verdict |
|---|---|
| One loop on the caller's goroutine, which also re-enqueues after each aborted group | Rejected. Members would return one by one, and the first would use the group's reservation for a group of one. |
| One transition function, applied by the caller's loop and, while a call is queued, by its queue | Chosen. Counters became phases, so there are 18 live states and the test lists all 180 transitions. |
| Capabilities as flags, with type assertions for the methods | Rejected. A wrapper that embeds a store would claim methods that it lacks. |
| Flags for request fields, and interface values for methods | Chosen. A wrapper forwards them all unless it says otherwise. |

## A hot item stayed down after an outage
A group ran under the earliest deadline of its members, because a member could not leave a running group. After an outage longer than the request timeout, the oldest member always has less time left than a commit takes, so every group timed out until the arrivals stopped. At 250 writes a second the test did not reproduce this; at 2,000, a write sent at the recovery failed after 5 s.

The queue now works on a copy of the call, and one atomic word says whether the caller has left or a commit may hold it. Groups have their own timeout.

## What the changes cost
`peak` at 40,000 calls a second for 6 s on 3 API nodes, on a 32-core machine with other tenants, the builds alternately. The figures are payments per server CPU-second. Latency varied tenfold between runs of one build, and says nothing.

| Change | Store nodes | Before | After |
|---|---|---|---|
| Removing the wait for spread ranges (`a2328eb`) and the pool of attempts (`27227b3`) | 6 | 499, 504, 497 | 558, 509, 489 |
| The state machine, the queue and overlapping groups (`e2620c2`) | 3 | 542, 526, 534 | 536, 533, 542 |

The two removals were timed together. By itself the pool saved 3.5 µs and 6.5 kB of allocation per payment in `BenchmarkWrite` (13.0 and 13.4 against 16.8 and 16.6 µs, on a busy machine), which is 0.2% of a payment's 1,900 µs. The wait for spread ranges matters, if at all, on many machines, and was not timed by itself there.
