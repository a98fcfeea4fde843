# Slow storage and log nodes

## Problem

At [full size](where-the-time-goes-0.3.0.md), the last machines were all ones whose host withheld CPU, and nothing moved work off them. A cluster that answered 750,000 calls a second answered 640,000 of 950,000, while the leader throttled for a node that had lost 1.8 cores. Admission ignored each range's worst replica, but among 40 nodes almost any two in different zones share a range. It then lowered every API node's slots, so reads waited too.

Later the [bulkhead](fair-queueing.md) made the ordinary peak fail: writes took 188 / 2,425 ms (p50 / p99) and 9,651 calls failed, against 80 / 393 ms and none with it disabled.

## Avoiding and unloading a node

The leader compares each node's lag and [scheduling delay](leader-choice.md) with the median, and sends the set of slow nodes with every reply. A flag in the topology was rejected, since a change to a log node there makes all storage nodes flush.

A node that stays slow is given a fictitious load of half the mean, then three quarters, then seven eighths. Balancing then moves ranges by its usual rule, which cannot cycle, and an idle cluster moves nothing. A drain would move all of a node's data for a fault that often lasts minutes.

## The scope of throttling

| Option | Verdict |
|---|---|
| Only commits to the lagging ranges | Right for a hot table. But two slow nodes of 40 share a thirteenth of their ranges, so those would starve while the lag stayed |
| All commits to the lagging nodes | Always relieves them, but a hot table then throttles a fifth of the other ranges |
| The first if those ranges have most of the nodes' writes, otherwise the second | Chosen |
| Delay such commits instead of refusing them | Not built. A commit does not wait for storage, so a limit on concurrency hardly lowers its rate, and a delay ages its read version |

A payment writes about ten ranges, so over half of all payments write to any one node of 40. The narrower scope therefore spares mostly reads. For that reason the second replica may lag 1 s instead of 250 ms while the third keeps up.

## On one machine

`test/measure/slow-storage` ran three times for each of 8ad7e33 and ab2910b, alternately, on a quiet 32-core machine whose host still withheld up to a tenth of the CPU time. No run had a violation.

| | Before | After |
|---|---|---|
| Write p99 in ms at 60,000 calls a second, with two of nine storage nodes stopped for 80 of every 100 ms | 45, 30, 14 | 39, 63, 19 |
| Refused attempts in the 4 s after that | 0, 0, 0 | 0, 6,344, 156 |
| Thousands of calls answered a second, of 240,000 | 120, 97, 132 | 118, 136, 132 |

So this shows no gain. Each API node's own hedging already avoids such a node, and the two kept up with their writes. It shows a loss: the throttle of all commits only delays calls at first, but the narrower one refused them at the first sign of pressure, and 40 calls failed in one run. Which signal it was is not recorded. Now the pressure must last 1.8 s, and the allowance for the second replica covers its compaction backlog too. [Further fixes](bugs/throttle-scope-oscillates.md) followed.

On 0ce7e37, the same two nodes were stopped for 35 s, in three runs with and three without moves off slow nodes. To shorten the runs, the share was halved after 5 s instead of 30. No run had a refusal, a failed call or a violation, and no sample showed throttling. So these runs did not exercise the throttles, which only the model and the simulated store have. Earlier code was not run again on that machine, so the first refusals remain unexplained.

| Write p99 in ms | Without moves | With moves |
|---|---|---|
| 60,000 calls a second, 23 s after the stops began | 13, 10, 11 | 11, 16, 12 |
| 100,000 calls a second after that | 135, 16, 17 | 19, 24, 18 |

**Moving ranges off slow nodes still has no measured gain.** With a fifth of a core, the two nodes kept up with their writes. The one bad run also had a read p99 of 205 ms before the fault. The moves cost 3.5% more CPU time at the median, within the noise. They can only help a node that cannot apply its writes even without reads, and only the model has shown that they unload it.

## The bulkhead

One wait of 20 ms marked a node as overloaded for 2 s, and any wait of 2 ms prolonged that, so brief pauses kept most nodes marked. Their reads shared one limit, which any one slow node cut. Now a node is marked when most of its messages wait for 400 ms, or one waits 100 ms. The limit falls only while most of the bulkhead's own messages wait.

In simulated time, on 40 nodes with a round trip of 6 ms, pauses of 20 to 50 ms about once a second, and one node at a tenth of the speed:

| | Before, two runs | After, three runs |
|---|---|---|
| Failed reads at 75% of the capacity | 28%, 37% | None |
| Successful reads at twice the capacity, in % of it, including the onset and the end | 33, 35 | 86, 88, 90 |

What failed on the way:

1. Refusals carry no wait, so they outvoted the long waits of a node that was overloaded. Ignoring them detected the overload late. A refusal after a wait now marks the node at once.
2. Prolonging the mark only for waits at the node ended it once the bulkhead had removed the queue: 20 of 90 runs failed. A wait in the bulkhead prolongs it too.
3. After a pause of 1 s at 80% of the capacity, up to 7% of the reads failed. The first guess was that the limit fell twice for one queue. It did, but the cause was that the resumed node's late replies kept it suspect for 2 s. Beside overloaded replicas, a node is now avoided only for a failure.
4. Then 9 of 90 runs still failed, because the marks ended while only the spreading of reads kept the queues short. Frequent short waits now prolong them. In 3 of 600 runs, up to 12 of 8,400 reads still fail, so the test requires success only of those sent after the pause.

During that pause the other two replicas get 120% of their capacity, so refusals are correct. The test permits no other error, and no more refusals than that excess; it passed 1,200 of 1,200 runs. Requiring success of every read failed 21 of 60 runs on 1e59245, and 5 of 600 after these changes.

## What remains

- All overloaded ranges share one bulkhead.
- A slow node still applies all writes to its ranges for the first 30 s.
- The lag grows during the 1.8 s before the narrower throttle acts. In the model, it swings up to 640 ms at 1.2 times three nodes' capacity, and at four times the throttle of all commits takes over.
- The narrower throttle refuses up to 95% of its commits, and that of all commits up to 75% of small ones.
- A message that an event loop answers reports no wait. If those are most of an overloaded node's messages, the bulkhead's limit does not fall. This has not been measured on real nodes.
- A new leader forgets the reduced shares, and learns them again.
