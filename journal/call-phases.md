# The phases of a call

## Problem

Of 432 payments that succeeded after more than a second, none was in any log. `lamina_store_step_seconds` gave the mean of each step, but named no call or node, and the status said `HEALTHY` during a p99 of 7 s. Tables of where a call's time goes needed a patched build.

## Design

A call's admission ticket holds a `calltrace.Trace`, and each layer that makes the call wait adds that wait to a phase. [Monitoring](../docs/operate/monitoring.md#slow-calls) lists the phases and the outputs.

| Question | Rejected | Chosen |
|---|---|---|
| Who reads the clock? | Each call at each step: a write has about 20 | A message, a version round or a batch records one milestone for all its calls. A call reads the clock before and after each wait, and divides the wait by the milestones |
| A read's version round and its first read overlap | Both in full, so that phases exceed the duration | The overlap counts as `version`, and `read` is what remains after it. Phases add up to the duration |
| Which node is the peer? | The last one to answer. After a hedge that is the healthy node | The one that was overdue, and otherwise the last one |
| ... across a failover? | The leader that answered. The first build did that: with the leaders paused in turn for 450 ms, it named their successors | The leader at the start of the step |
| Histograms | Every call: one observation is 0.5% of a call's CPU time, and a write has six phases | A random 1 in 64. The log and the counter see every slow call |
| The status | A warning, which every overload and every busy test machine would raise beside the existing ones | A line with the rate and the three most frequent causes, from the counter |
| Tracing | OpenTelemetry spans, which allocate for each step of each call | Not built. `traceparent` is ignored |

## Cost

In a profile of one API node at 16,000 calls a second over HTTPS, the functions that record and publish phases had 1.0% of 104,000 samples; the aim was less than 1%. That includes cache misses that the neighbouring code would otherwise have taken, and omits one inlined clock read for each wait. With 1 call in 16 in the histograms, an earlier profile had 1.05%.

## Limits

- A request's time in the socket, before the loop's poll, is in no phase, and neither is the response's write.
- `forward` and `group` are not divided, because the group's store calls belong to no single call.
- The FoundationDB adapter records nothing, so its time is `other`.
- A paused follower that a version round waits for is reported as the leader.
- The slowest calls are only in the log. There is no command that lists them.
