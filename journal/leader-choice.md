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
| Speed of a machine | The mean lateness of a timer at random times, times the share of the process's cores that it leaves idle | Commit latency or the loop's queue: only the leader has that load, so the role would circle. Steal time in `/proc/stat`: it misses SIGSTOP, CPU limits and other programs. A fixed period: it can lock to the stops |
| Comparison | Classes relative to the fastest voter, in a fixed order | Pairwise rules ("return unless slower, leave if much slower") have a cycle with delays of 33, 30 and 10 ms in three regions |
| Reach | A count of the nodes that answer, always measured | Probing only while a node is down is free, but a transfer for speed could then choose a voter that is cut off |
| Minimum interval | The former leader reports that it has transferred recently | A minimum age of the term would keep a slow machine that has just won an election. A replicated time needs a record before the transfer |

A return to an earlier region ignores the interval, since it cannot repeat without another transfer or an election. A voter that accepted no connection ranks last for 10 minutes, or the region's rule would give it the role back after 3 s.

## Results

`test/measure/slow-leader` stops the leader for 80 of every 100 ms, with nine store nodes on four cores and 2,000 calls a second. In a first run it reported a delay of 34 to 41 ms and its successor 0.7 ms. The role moved after 5.3 s, no call failed, and commits stalled for 184 ms.

## What remains

- With one of three voters down, [a leader that accepts no connection](bugs/leader-accepts-no-connection.md) still serves no new client. No choice of leader helps, since the client reaches only one voter.
- The count does not weigh nodes, and does not include API nodes.
- A process that saturates its own cores reports no delay, even on a slow machine.
