# The leader's threads

## Problem

At twice the peak, the leader's one loop was 93% busy and a write took 90 ms. A record also took at most 1 MiB of
submissions, and records were 50 µs apart for each storage node. So 400 storage nodes allowed 154,000 transactions a
second on any hardware. The target was 1,000,000 with 400 clients, in one order and with one deciding thread.

## Method

`test/scale/sequencerload` drives three voter processes with TLS and synced logs. Every 8 ms each client sends a batch
shaped like captured payments, and a version request with 2.7 read validations for each transaction. A duplicate in
every eighth batch must abort. The leader had 8 cores of a quiet 32-core machine. Each run measured 3 s after 6 s of
warm-up, and the builds alternated.

The driver leaves out three costs. Loopback links do not compress. Only 2 of the 400 storage nodes subscribe to the
order, since the followers could not send it to all. And the runs end before the log holds its full 40 s of records,
whose index of batch ids is slower to search.

## Each change

With 400 clients and 400 storage nodes, offered 1,000,000 transactions a second. Rows are cumulative.

| Change | Commit | Thousand transactions/s, three runs | Submit p50 (ms) |
|---|---|---|---|
| None | 027b95b | 129, 121, 124 | 504 to 527 |
| No pause after a full record; no scan of all nodes for each batch | f305d6a | 176, 182, 181 | 350 to 372 |
| The [set-associative index](conflict-table.md#ten-times-the-peak) | 73f4000 | 186, 211, 162 | 297 to 399 |
| Batches are decided on arrival, 256 KiB in each turn | 35b6014 | **78, 76, 97** | 680 to 836 |
| Connection loops, with loads of whole transactions ahead of their verdicts | 9e5fb5b | 603, 567, 633 | 93 to 102 |
| Parallel reads of the prefix table; 4 MiB in each turn (*) | a4a508d | 768, 837, 804 | 58 to 66 |
| Buckets are requested while earlier transactions are decided (*) | 636b3e5 | 845, 787, 756 | 57 to 67 |
| The deciding job moves to a loop with no sockets (*) | 96aa3ce | **918, 863, 903** | 53 to 60 |

(*) These ran on a second such machine: the last as 6fa5434, and the others as 6ac0d70 with the later rows reverted.

On one loop, the 400 clients' messages take most of the time, so the index alone shows no gain beyond the noise.
Neither do the early requests for buckets: the prefetch instruction itself stalls.

| Clients and storage nodes; offered | Build | Thousand transactions/s | Submit p50 (ms) | Leader's cores |
|---|---|---|---|---|
| 400; 800,000 | Last row | 795, 791, 796 | 22, 30, 28 | 3.7 to 3.9 |
| 400; 1,400,000 | Last row | 1,004, 956, 997 | 77, 82, 78 | 3.9 to 4.0 |
| 40; 150,000 | First row | 150 | 3.7, 3.5, 3.8 | 0.52, 0.46, 0.52 |
| 40; 150,000 | 6ac0d70 | 150 | 3.3, 3.2, 3.0 | 0.81, 0.74, 0.75 |
| 3; 10,000 | First row | 10 | 1.3, 1.2, 1.3 | 0.15, 0.13, 0.13 |
| 3; 10,000 | 6ac0d70 | 10 | 1.3, 1.1, 1.1 | 0.15, 0.14, 0.13 |

Under 1.2% of the transactions aborted in the last build's runs, and no duplicate committed.

## What stands in the way

**The target was missed by a tenth.** The leader holds 800,000 a second, and reaches 1,000,000 only with a backlog and
larger batches. The deciding thread is then saturated, while the connection loops are 52% busy. Its profile:

| Work | ns for each transaction |
|---|---|
| Waiting to request the buckets of about six cold keys | 150 to 200 |
| Fetching the transaction from the core that decoded it | 140 to 160 |
| Checking reads and adds | 190 to 240 |
| Recording writes and adds | 190 to 230 |
| Corrections, and the work for each batch | 110 to 150 |
| Raft, applying the record, and replies | 90 to 110 |

Most of it is cache and TLB misses, which one core cannot overlap further.

## On separate machines

With 1,200 cores (05845af), the deciding thread saturated first, at 385,000 transactions a second. It took 1.8 µs of CPU time for each, and the host withheld up to 29% of its time. The profile was flat: 21% Raft and replies, 21% adds, 17% fetching transactions from other cores, 11% waiting to request buckets.

`BenchmarkOrderPayments` has other threads decode the batches, as in production. Median ns for each transaction, six alternating runs on a busy machine:

| Change | Commit | |
|---|---|---|
| None | 05845af | 912, 905, 845, 907, 915, 786 |
| The connection loop encodes an add's state, and packs a batch into four arrays. Corrections share blocks | ffd0099 | **696, 614, 626, 717, 600, 643** |
| A bucket is searched with no branch on its fill | 6e11d45, since removed | 582, 606, 656, 668, 647, 659 |

A second thread for the large index was not built. By the profile it would take 33% of the work and return 8%, for two more hops. Compressing each record once for all followers would save about 5%.

With the later changes, the driver ran again with 400 clients and 400 storage nodes, offered 1,000,000 transactions a second, on a quiet machine:

| Build | Thousand transactions/s | Submit p99 (ms) | Greatest lag of a subscriber |
|---|---|---|---|
| 05845af | 424, 663, 679 | 840, 765, 117 | 0, 2.1 and 0 s |
| 95150d0 | 785, 780, 798 | 114, 111, 107 | **8.8 to 9.0 s** |

A voter bounded what it sent to subscribers between Raft steps, so at this rate [some got almost nothing](#subscribers-that-lag). The higher rate is therefore not one that storage could follow. That lag was not seen with 66 real storage nodes at 500,000 a second.

## Wrong guesses

- **A small budget for each turn.** 256 KiB was meant to keep Raft's messages prompt. But one turn of a saturated loop
  reads every socket, so the verdicts got a twentieth of the time. The budget is now 4 MiB.
- **Leaving the first 32 connections on the deciding loop.** Moving a live TLS connection is hard, and they were only
  8% of the clients. But their handlers also waited for the prefix table's mutex, and at an offered 2,000,000 the
  verdicts got half of that loop. The deciding job now moves instead, which needs only a mutex.
- **One mutex for the prefix table.** Six connection loops were 90% busy and used under three cores. Lookups now share
  a read lock, and have no branch on a loaded value.
- **Loading whole transactions before their verdicts** (9e5fb5b against 9bdc0c4, offered 2,000,000) gave 354, 385 and
  490 thousand against 475, 376 and 537. The mutex hid any gain.

## When the loops are used

Only a node with no other role starts them, since the log and storage need their cores. At first every voter assigned
them from its 33rd connection, in rotation. Followers then paid for wake-ups that they did not need, and the few proxies'
connections, which carry nearly all bytes, shared a loop by chance. Now connections [move](read-loops.md). A leader with
over 32 uses all loops from its election, and balances them by bytes. A follower uses them by its measured load.

## What is not the decision

On separate machines at an offered 1,830,000 calls a second, the deciding thread used 0.72 cores, and a submission took
126 ms with a Raft round of 7. Verdicts were 70% of that thread. Commit 462e37f1 removes most of the rest:

| Work | Share of the thread | Change |
|---|---|---|
| Encoding, compressing and sending Raft messages | 8% | `outputQueue` runs it on the first loop |
| The same for replies, with a wake-up of each connection loop | 6% | The same |
| Answering a duplicate, which decoded its whole record. A backlog causes hedges and larger records, so this grew with it | 6% | The index has the batch's offset |

The driver shows little of that, since its links do not compress and its proxies rarely hedge. 73f6e15e against
9e35873b, three times alternately on 32 cores. The host withheld 4 to 7 cores during the first pair.

| Clients, storage nodes; offered | | Before | After |
|---|---|---|---|
| 75, 54; 520,000 | Deciding thread busy | 0.59, 0.47, 0.49 | 0.70, 0.44, 0.45 |
| | Submit p50, ms | 6.9, 5.7, 5.8 | 11.6, 5.1, 5.3 |
| | A follower's cores | 0.19, 0.15, 0.17 | 0.28, 0.14, 0.16 |
| 75, 54; 1,600,000 | Thousand transactions/s | 1,227, 1,374, 1,276 | 877, 1,471, 1,369 |
| 400, 400; 1,000,000 | Thousand transactions/s | 27, 604, 576 | 187, **218, 321** |

**With 400 subscribers the followers were the limit, and the change made it worse.** The deciding thread was at most half
busy, a follower used 1.2 to 1.4 cores, and the last subscriber was 3 to 5 s behind. The driver cannot receive 400 copies
of the order, so its subscribers fall behind their relays and ask the followers. A follower then built up to 4 MiB for
each of them between two Raft steps, and their connections had just lost their own loops. That is also the likely cause
of [the changes of leader](relays.md#the-sequencer-alone), which both builds had in the first pair. Real storage nodes
do the same after a stall. Since 82c63dcd a voter sends at most 1 MiB between two steps, to the most current subscribers
first, and their connections move by load. The driver's `-leaves=false` omits the subscribers that follow a relay.

That fix has a unit test, and no valid measurement yet. On four cores of an overloaded machine the driver was the limit:
53 to 96 thousand transactions a second with the fix, and 63 to 91 thousand at f58c86fd.

A second, small index for recent writes was not built. With the whole index cut to 8 MiB, which bounds its gain,
`BenchmarkOrderPayments` took 426, 493 and 536 ns against 701, 657 and 562, on a busy machine. But another thread would
have to fill the large index, and a backlog makes every read old, just when the gain is needed.

## The deciding thread, again

At 250,000 payments a second the thread was 71% busy. A plain loop took 9 to 13 ns for each random access to 64 to 512 MiB, so the five cold buckets of a transaction should have cost 55 ns, and they cost 120. The prefetch instructions overlap only when nothing lies between them.

`BenchmarkOrderPayments`, median ns for each transaction, on four cores of a machine with a load average of 60 to 90. Only runs of one series alternated:

| Series | Change, cumulative | Commit | |
|---|---|---|---|
| 1 | None | b3752cbc | 641, 696, 730 |
| 1 | One call requests the buckets of 32 transactions | 165bbdad | 558, 579, 583 |
| 2 | The same | | 585, 607, 575, 560, 630 |
| 2 | A new key enters its bucket with no branch on the fill | 7bd7a7ad | 550, 582, 545, 531, 599 |
| 2 | 256 shards instead of 1,024 | cd31bc81 | 493, 492, 513, 472, 555 |
| 2 | 16 transactions in a call; 64 | Not kept | 567, 497, 533, 516, 562; 548, 533, 494, 531, 556 |

Fewer shards cost two bits of the hash, and a resize moves up to 2 MiB. On 32 cores, beside two busy clusters, the benchmark did not resolve the gain: 618, 520 and 694 before all three changes, and 761, 502 and 529 after.

Short runs had hidden the index of batch ids. These are single profiles after 40 s of warm-up, with 20 transactions in a batch, as a share of the time for verdicts:

| Work | Change | Before | After |
|---|---|---|---|
| Applying a record | It decodes only the ids and offsets (bcf5669b) | 16% | 5% |
| Searching five maps for a duplicate | A sorted list for each client (05d5576c) | 21% | 8% |
| The same | The highest sequence is beside the list (7e17db23) | 8% | 6% |

The driver then ran b3752cbc and 3793aafd alternately on 32 cores, with 2.7 read validations for each transaction. No call failed, and no duplicate committed.

| Clients, storage nodes; offered | | Before | After |
|---|---|---|---|
| 400, 400 with `-leaves=false`; 1,000,000 | Thousand transactions/s | 855, 864, 944 | **997, 1,000, 1,006** |
| | Submit p50, ms | 62, 66, 53 | 13, 9, 13 |
| | Deciding thread busy | 1.0 | 0.92, 0.84, 0.90 |
| | Greatest lag of a subscriber | 0 | 0 |
| 400, 400; 1,000,000 | Thousand transactions/s | 805, 810, 672 | 938, 970, 936 |
| | Greatest lag, s | 7.8, 7.2, 7.9 | **6.8, 5.8, 5.9** |
| 400, 400; 500,000 | Thousand transactions/s | 463, 489, 487 | 494, 478, 495 |
| | Greatest lag, s | 6.5, 8.0, 8.2 | **5.7, 2.8, 2.4** |
| 78, 66; 1,000,000 | Deciding thread busy | 0.97, 0.88, 0.78 | 0.89, 0.68, 0.71 |
| | Greatest lag, ms | 10, 0, 0 | 7, 0, 0 |

**So the voters carry 1,000,000 transactions a second while only the relays subscribe to them.** The driver still cannot show that 400 storage nodes follow.

### Subscribers that lag

A voter served the most current subscribers first, and those could take the whole limit of every turn. Since 046a6b61 half of it goes to those that have waited longest. `TestSaturatedVoterServesEverySubscriber` fails without that. Plain rotation was not built: it would delay the relays, and so every node, behind any backlog.

Every subscriber now advances, but the lag remains. The driver runs all 400 in one process, which used 13 to 17 of its 20 cores. Those that fall behind their relays ask the two followers, which saturated their four cores in all runs but one. Whether 400 separate machines would leave that state after a common stall is not known.

### The queue

It held 65,536 batches of any size. It now also ends at 512 MiB of payloads, or a sixteenth of the memory (6dec728c). That is 3 s of 500,000 transactions a second, long after admission control acts. The check precedes the decoding, which had made [refusals costly](bugs/refused-submissions-overload-leader.md). No measured run has reached that limit.

## Rejected

| Idea | Why |
|---|---|
| Conflict checks on several machines or threads | Unsafe with adds: one checker records a credit that another aborts |
| Read validation on the followers | Saves under 0.3 cores at ten times the peak, and must replicate 35 B for each transaction |
| Placement off the leader | With 400 nodes a round takes 32 ms of every 200, and not on a loop |

## Early submission stays, up to 30 nodes

One commit protocol for all sizes would be simpler, but neither wins at both. Write p50 in ms in `test/protocolmodel`,
three runs each:

| API, log, storage nodes; calls/s of each API node | Submit during the append | Submit after it |
|---|---|---|
| 3, 3, 3; 500 | **12.0, 12.1, 12.1** | 12.8, 12.9, 12.9 |
| 3, 3, 3; 13,750 | **15.8, 16.0, 16.3** | 17.3, 17.4, 17.6 |
| 8, 3, 8; 13,750 | **17.8, 17.9, 17.9** | 18.6, 19.0, 19.0 |
| 40, 15, 40; 13,750 (on 0.3.0) | 32.8, 32.8, 33.5 | **29.3, 29.9, 30.2** |

In the last row the notices raise the leader's packets from 16,300 to 22,100 a second.

With real processes on one machine (6 store and 2 API nodes, `peak` for 4 to 5 s, 6ac0d70 against 6fa5434), where a
round trip is short, the two are nearly equal:

| Calls/s | Submit during the append | Submit after it | Server CPU seconds |
|---|---|---|---|
| 1,000 | 2.56, 2.62, 2.50 | 2.50, 2.56, 2.56 | 6.7 to 7.1 against 6.4 to 6.6 |
| 20,000 | 5.76, 6.14, 5.89 | 6.02, 6.14, 6.14 | 26.0 to 26.1 against 25.3 to 26.1 |

If one must go, it is early submission: it needs the other as its fallback, and makes a timeout during the append an
unknown outcome. Commit 2c29826 removes it, and passed the simulation. It was not kept, because small clusters would
be 5 to 9% slower in the model of separate machines. A protocol for several regions needs the notices again, but as a condition for
appending a record, with the submission after the first copies. That is the time to replace both. It [has since
joined them](one-round-trip.md#one-protocol).

## The range map in a flush

Each flush of a storage node stored the whole topology as JSON: 0.2 MB at 40 nodes, and 5.2 MB at 1,000. The plan was
to store only the epoch and the node's own spans. That cannot work: a change names only the first key of its range, so
a node that replays changes needs the whole map at its version, and the sequencer may have trimmed that. The topology
now has its own row, which a flush writes only after a change. The rest of the state is under 500 bytes for one span.
The gain in CPU time was not measured. A cluster whose ranges change between all flushes gains nothing.
