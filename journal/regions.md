# Surviving the loss of a region

## Problem

The only answer to the loss of a region was a restore, which lost 79 of 759 acknowledged payments in one trial. Zones could stand for regions, but that was unsafe. A voter that was silent for 5 s was replaced from any zone, which put three of five in one. Its loss then needed a forced recovery, in 10 of 24 simulated runs. An asynchronous standby would save about 11 ms a write between near regions, and lose its lag: 75,000 payments a second at the peak. So one synchronous cluster spans three regions.

## Safety

[Four rules](../docs/design/membership.md#failure-domains) hold over failure domains. Each was removed in turn from the simulation:

| Removed | Failing seeds | Symptom |
|---|---|---|
| No region gains a majority of the voters | 3 of 20 | No leader |
| A batch is in two regions | 8 of 8 | Storage waits for a lost batch |
| The log is kept until two regions have flushed | 8 of 8 | The surviving replicas are behind the trim version |
| No range is rebuilt into one region | 4 of 4 | No replica is left |
| Replicas are spread by region | 18 of 20 | The status never becomes healthy |

The first and last rows are `TestLossOfARegion` on nine nodes, and the others `TestLossOfTheOnlyRegionWithCurrentReplicas`. The random test never noticed the rule for batches (0 of 40): pushes reach the other regions before the commit, and those flush within seconds.

**Zones get the rule for trimming, but not the limit on voters.** 1b3a7b0 gave them both. A voter then stayed missing whenever its zone had no spare node, and three fault tests failed, which require that any failed voter is replaced. The limit protects against the destruction of a second zone while the first is absent. It costs one tolerated node failure for as long as the voter is missing, which is the more frequent case. A zone can therefore still [hold a majority](bugs/zone-gains-voter-majority.md) during another's absence. Its rule for trimming [has an exception for a full log](bugs/two-replicas-in-a-zone-fill-the-log.md).

**Regions were first inferred from the nodes,** from three on and down to two. They are now [recorded, each with its replicas](replicas-per-region.md).

## Locality

The figures are write p50 / p99 in ms in `TestRegionModel`, from region A, which leads. Round trips are 12 (A-B), 65 (A-C) and 50 ms (B-C).

| Change | Before | After |
|---|---|---|
| A hedge timer for each region, and two copies at home and one in each other region; 2,000 calls a second | 29 / 74 | 29 / 30 |
| The same, and a write's read version from a local voter; 5 calls a second | 92 / 96 | 27 / 28 |
| The nearest voters confirm a version, with up to 128 rounds in flight; read p99 from C | 85 | 67 |
| Hot items' owners in the leader's region; Pay in `hot-ordinary` on real processes, one run | 57 / 76 | 31 / 52 |

The first three landed together (e7130c8). In one region, the peak model's latency and packet rates did not change: the leader sent 13,200 to 14,600 packets a second before, and 13,100 to 14,700 after, in 11 runs each.

On real processes, with a network namespace for each region and 660 calls a second on four shared cores, the medians of three runs were as follows. The worst p99 of a write in A or B was 88.

| Client in | Write | Read | With round trips of 30 ms: write | Read |
|---|---|---|---|---|
| A | 32 / 44 | 14 / 22 | 70 / 76 | 32 / 37 |
| B | 32 / 47 | 15 / 21 | 70 / 78 | 32 / 38 |
| C | 86 / 96 | 68 / 76 | 70 / 82 | 33 / 39 |

## Bytes between regions

A payment's batches take about 2.95 kB. The rest is Raft, conflict sets and version rounds, and depends more on time than on load. Real processes sent 15.5 kB a payment at 90 payments a second, 5.2 at 880, and 3.4 at 1,840, where they were overloaded. The model gives the rest without TCP and TLS, at 2,000 payments a second:

| Option | Bytes | Write, with round trips of 30 ms |
|---|---|---|
| As in one region | 2,110 | 64.7 / 66.5 |
| **Clients wait 2 ms instead of 1 while replies are pending** | 1,400 | 65.1 / 67.7 |
| The leader also proposes only every 2 ms (881c1dd) | 1,060 | 65.7 / 69.6. With 12 ms, it cost 1.7 / 3.6 |

So the target of 4 kB is missed by about 0.4 kB at that rate, by an estimate that adds the two parts.

### Where the bytes go

Six store nodes and three API nodes ran `peak`, with a network namespace for each region and round trips of 12, 50 and 65 ms. The bytes are those of IP packets. A build that counted each method gave this at 1,000 payments a second, on four cores of a busy machine:

| Traffic | kB a payment | Why |
|---|---|---|
| Batches | 3.3 | Each crosses two links. With three payments in a batch, S2 leaves 30% |
| TCP and TLS | 0.6 | 9,600 packets a second |
| Raft | 0.6 | 2,750 messages a second. Of their 219 bytes, 140 are the envelope: the group, the process, its address, and 24 for each claim |
| Submissions | 0.35 | Those under 2 KiB were not compressed |
| Read versions and terms | 0.2 | Each version lists the voters |
| Pushes to another region | 0.2 | Probably of batches whose log nodes there seemed slow |
| Reports, probes, topology, reads | 0.1 | |

Each remote voter gets its own copy of a record, and heartbeats, at 20 a second for each, are about 4% of those messages. Small submissions to another region are now compressed (c954acb5). Their bytes fell from 355 to 259 kB/s in one pair of runs, which is within the noise of the total.

These are three runs each on 32 cores, where batches are smaller than on a busy machine. None had a violation or a failed call.

| Build | Payments/s | kB a payment | Server cores | Write p50, ms | Resident MB |
|---|---|---|---|---|---|
| b3752cbc | 1,000 | 6.05, 6.11, 6.17 | 4.38, 4.29, 4.33 | 27, 25, 26 | 952 to 966 |
| 3793aafd | 1,000 | **6.02, 6.10, 6.32** | 4.25, 4.02, 3.82 | 25, 22, 21 | 964 to 979 |
| 3793aafd | 3,000 | **4.19, 4.18, 4.17** | 8.23, 7.92, 7.91 | 22, 21, 21 | 1,400 to 1,459 |
| 3793aafd with f65b4961 | 1,000 | 3.76, 3.81, 3.81 | 4.38, 4.23, 4.06 | 26, 24, 23 | 1,041 to 1,075 |

**The target of 4 kB is missed at both rates.** The two fit 3.2 kB a payment plus 2.9 MB/s, so it should hold from about 3,700 payments a second. That was not run.

### The idea that is left

Commit f65b4961 compresses each connection between regions as one Zstandard stream with a window of 64 KiB, and 7a97cd0b removes it. It is the last row above: 38% fewer bytes, for 3 to 6% more CPU time, 1.5 to 2 ms on a write, and about 10 MB for each node. It was not kept because it adds a frame kind and state to each connection, too late for this release. It has unit tests, and has run neither under faults nor at a high rate.

Compression without history does not suffice. For captured batches of 11 kB:

| Method | Bytes | µs |
|---|---|---|
| S2, as now | 3,337 | 10 |
| S2's better mode | 3,195 | 47 |
| S2, then Huffman | 2,907 | 20 |
| Zstandard, fastest; that changes the log's format | 2,669 | 42 |
| S2, then a Zstandard stream | 2,309 | 49 |

Omitting the claims that a peer already has would save about 0.25 kB. It was not built, since a voter's exclusion depends on them. Longer ticks would save more, and use up the margin of a write's latency.

## Stalls

The target is 1.5 s without a commit in a healthy region. Runs of 100 to 500 seeds found these:

| Stall | Cause | Fix |
|---|---|---|
| 1.64 s | A batch tried each log node of the lost region in turn, before the region that had just returned | Once one remote append is overdue, every region gets one |
| 1.50 s | The late answers after a partition raised that region's hedge delay to 1 s | They stay out of its mean |
| 1.65 s | Campaigns 30 ms apart split the vote twice, since all three survivors had to agree | Regions campaign 120 ms apart. That raised the median from 0.70 to 0.75 s |
| 1.56 s | Unknown. It occurred once, in a region that did not lead, 0.5 s after splits. Twelve repetitions of the seed stalled for under 0.4 s | None |

They also found [a range that kept a lost replica](bugs/range-confined-to-a-region.md). After these fixes (bb62d9b), 500 of 500 seeds passed, with stalls of 0.76 s at the median and 1.29 s at most. On real processes, the destruction of the leader's region as another returned stalled commits for 0.99 s, in one run.

## On separate machines

A quarter of the full size ran on 52 machines of 4 cores (6b6b2c1), with one replica in each region and 7.5 million accounts. The leader's region C was 12 ms from A and 50 from B, and those were 65 apart. Each link lost 0.05% of its packets and carried at most 2 Gbit/s. A bare round trip inside a region took 3 to 4 ms. Each figure is one run, with checked answers and no violation.

| Clients in | Calls/s | Write, p50 / p99 ms | Read |
|---|---|---|---|
| A | 3,000; 15,000 | 36 / 78; 33 / 96 | 20 / 78; 20 / 58 |
| B | 3,000; 15,000 | 74 / 160; 76 / 156 | 59 / 129; 61 / 131 |
| Both | 137,500 | 74 / 193 | 60 / 168 |

So a write takes its wide-area round trip plus 21 to 26 ms, of which three local round trips are about 10. The p99 is one to four wide-area round trips more. We blamed lost packets, but the second run had the same p99 without loss.

Then all 12 machines of C were destroyed at 137,500 calls a second:

| Time | Event |
|---|---|
| 0 | Commits stalled for 666 ms |
| To 13 s | A backlog drained. 36,432 attempts were throttled, and 5 calls failed |
| To 80 s | Two regions served the whole load, at 125 / 279 for a write |
| 80 s | Ten new machines had started, and `lamina regions d a b --drain c` ran |
| 90 s | The leader was in D, and the status said that any region could be lost |
| 122 s | The status was healthy. No call failed during the replacement |

`lamina verify --replicas-only` then found no mismatch in 41.7 million rows.

**The backlog drained slowly because of the API nodes' slots.** All 2,048 were taken while a core was idle: at 120 ms a call, they allow 17,000 calls a second, against 13,750 offered. There are now 1,024 for each thread instead of 512.

**A second run** (a782e7b5) added a continuous backup to an S3 server and a drain, and its API nodes had 6 cores. Before the packet loss was set, 3,000 calls a second took 42 / 102 for a write and 23 / 84 for a read from A, and 78 / 152 and 61 / 129 from B. Then, with the loss and the bandwidth limit, at 137,500 calls a second:

| Time | Event |
|---|---|
| 0 | C was destroyed. Commits stalled for 469 ms, and no attempt was refused in the next 30 s |
| 34 s | New machines had started in D, and `lamina regions d a b --drain c` ran |
| 46 s | The leader was in D, and any region could be lost |
| 81 s | The status was healthy |
| 91 to 111 s | A storage node in A was drained |

No call failed, and the checks found no violation. The backup had no gap, and `lamina backup verify` found exactly the run's 2,814,069 payments. The median write took 92 to 193 ms. Its p99 was up to 2.4 s, before the fault too, and 0.08% of the calls were dropped: two of the six generators lost 1.5 of their 4 cores to their hosts, and had 0.2 idle.

## What stands in the way

- The figures above have two round trips for a write. It [now takes one](one-round-trip.md).
- A region whose nodes have restarted votes again only once a leader admits them. If the leader's region is destroyed in that second, the cluster [needs an operator](bugs/region-lost-as-another-restarts.md). The status shows that time.
- A key reservation lasts about 100 ms, which a retry from a far region can exceed. That was not measured.
