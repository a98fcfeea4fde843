# One policy chooses the leader

## Problem

Four separate rules moved the leader's role: a stalled disk, batches on log nodes that the leader held to be down, relays that could not connect, and a removal or shutdown. Each chose its successor differently. None covered these cases:

- A leader that got a fifth of its CPU time made writes take 38 ms instead of 3, under a healthy status. At full size a new leader's machine lost 2.8 of 8 cores to its host and kept the role, and a submission took 32 / 175 ms.
- A leader that was cut off from [two replicas of a range](bugs/partly-cut-off-leader-throttles-writes.md), or [from log nodes without writes](bugs/leader-reaches-no-log-node.md), stayed. The workaround in admission control [caused another outage](bugs/stalled-replica-fills-disk.md).
- With regions, the leader's place decides the latency: 19 ms in the middle region and over 120 at an end.

## Design

Every voter measures the same facts and returns them with the leader's probe. Package `leadership` turns them into a rank that does not depend on who leads. [The manual](../docs/design/sequencer.md#choice-of-the-leader) lists the criteria.

| Question | Chosen | Rejected, by reasoning unless a figure is given |
|---|---|---|
| Speed of a machine | The mean lateness of a timer at random times, times the share of the process's cores that it leaves idle | Commit latency or the loop's queue: only the leader has that load, so the role would circle. Steal time alone: it misses SIGSTOP, CPU limits and other programs. A fixed period: it can lock to the stops |
| Comparison | Classes relative to the fastest voter, in a fixed order | Pairwise rules ("return unless slower, leave if much slower") have a cycle with delays of 33, 30 and 10 ms in three regions |
| Reach | A count of the nodes that answer, always measured | Probing only while a node is down is free, but a transfer for speed could then choose a voter that is cut off |
| Minimum interval | The former leader reports that it has transferred recently | A minimum age of the term would keep a slow machine that has just won an election. A replicated time needs a record before the transfer |

A return to an earlier region ignores the interval, since it cannot repeat without another transfer or an election. A voter that accepted no connection ranks last for 10 minutes, or the region's rule would give it the role back after 3 s.

## Results

All on four cores of a busy machine, with nine store nodes, 2,000 calls a second of `peak` and checked answers. Latency is a write's p50 / p99 in ms.

**A slow leader.** `test/measure/slow-leader` stops it for 80 of every 100 ms. The runs alternated:

| | Before the fault | 10 to 20 s into it | Longest stall |
|---|---|---|---|
| Without the policy (17590a5) | 8.2 / 107, 6.5 / 26, 7.0 / 23 | 86 / 176, 78 / 172, 70 / 160 | 115 to 119 ms |
| With it (993a51c) | 5.1 / 82, 5.5 / 20, 4.5 / 22 | 7.2 / 27, 6.0 / 20, 3.6 / 9.5 | 116 to 131 ms |

The role moved after about 5 s, and no call failed. The slow node reported 26 to 41 ms, and the others under 1 ms. In some runs of both builds, up to 8 attempts had an unknown outcome and were repeated. Where their time was recorded, it was the first 0.5 s of the fault, not the transfer.

At full size those 5 s built a backlog that took 6 s more to clear, so the hold for a large difference became 1.25 s. The stopped leader also missed most of its ticks, so it now compares the voters by elapsed time. From the fault to the transfer took 7.4, 5.2 and 5.3 s before, 4.0, 4.2 and 3.9 s with the shorter hold, and 3.4, 3.2 and 3.0 s with both. The measure needs about 2 s of that. Shorter windows were not tried: they would hold about six samples. With the slow node as a follower, the median write was 2.6, 3.5 and 3.3 ms, against 3.5, 3.5 and 3.2 before the fault.

**A region returns.** At 800 calls a second, the first region's three store nodes were frozen for 15 s. The role returned about 4 s after they resumed, with a stall of at most 126 ms. Four more freezes and two changes of the list failed no call.

**A busy leader.** Six store nodes were offered 30,000 calls a second for 50 s, and answered 18,100. All reported 0.6 to 1.3 ms, and the role stayed.

**The cost of a transfer.** Raft needs 2 ms, yet with regions the slowest write took 222 to 243 ms in each of four transfers. A node's watch of the topology did not name its term, so one that started just after the election waited for the next change. Log nodes then sent their notices to the former leader until their next report, and each batch waited for its timeout. The watch now names the term and waits through a short election, and a refused call is repeated after 2 ms instead of 20. The slowest write of three transfers was then 62, 33 and 50 ms, beside 41 with none. In simulated time it fell from over 210 ms to under 20.

**The leader's zone is cut off.** At full size the p99 had been 3 s for the whole minute. The guess was that calls kept waiting for cut-off peers, and nothing supports it:

- The API nodes' own p99 was 485 ms. 3 s matches the generator, which drops a call that has queued for 2 s, as it did with 1.4% of them. With 40 API nodes in three zones, two generators were left with one endpoint each. This is inferred from that run's tables.
- With the zone's processes frozen, the p99 was 17 ms before the fault and 14 ms from 10 s into it.
- If clients still reached the zone's API node, 109 of 30,900 attempts timed out after those 10 s, because the generator returned to any node that answered `GET /`. With `/ready`, which load balancers use, none did. That changes the generator, not the server. A cut-off node still holds each call until its deadline: it cannot tell its isolation from a failover, in which a quick refusal would use up the SDKs' retries.

## Steal time

The timer [missed a host that withheld half of the cores](bugs/leader-stays-under-steal.md), since Go runs an expired timer on any core. These are machines with 8 cores in one run of 05845af, at 550,000 and 1,400,000 calls a second:

| Stolen cores | Timer's delay (ms) | Median bare round trip to the machine (ms) | Delay now (ms) |
|---|---|---|---|
| Under 0.5 | 0.4 to 0.8 | 2 to 7 | The same |
| About 2.5 | 0.5 to 0.9 | 5 to 15 | 4.5 |
| About 4 | 1.0 to 2.6 | 9 to 15 | 10 |

A machine's steal time hardly followed its load: each wake-up waits for the host too, and idle followers lost as much as the leader. So it is comparable between voters. The delay is now at least 10 ms × s ÷ (1 − s) for a stolen share s, which roughly fits the round trips. One measure keeps one policy, and placement and the status see such machines too. Beside a quiet voter, a leader leaves once a quarter of its cores has been stolen for 10 s. That happened once in each of two later runs. In the second, the leader had been short of CPU time for 30 s, so the rule is slow near the capacity.

## What remains

- With one of three voters down, [a leader that accepts no connection](bugs/leader-accepts-no-connection.md) still serves no new client. No choice of leader helps, since the client reaches only one voter.
- Each failure of the first region stalls commits for an election, 0.4 s when measured. Returns back off from the third in 10 minutes, but a restart of the voters forgets the count, and changes of the list count too.
- If all machines slow down together, the leader may notice first, and transfer once for no gain.
- A new leader starts placement's measurements anew.
- The count does not weigh nodes, and does not include API nodes.
- A process that saturates its own cores reports no delay, even on a slow machine.
