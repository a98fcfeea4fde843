# The order tree, proxies and relayed pushes

## Problem

Three kinds of packets grew with the cluster. The leader answered every API node on each tick. The followers sent every
order record to every storage node, so the record interval grew by 50 µs for each. And each log node pushed to every
storage node of its zone on each flush. In `test/protocolmodel`, a write took 30 ms on 100 nodes, 43 on 230 and 56 on
300. The target for 230 nodes was within 15% of 100.

## Each change

`test/protocolmodel` with tunnels, for 0.3 s. Cells are write p50 in ms for each run, then the median read p50. The
model has no CPU time. Its runs with proxies have the network's delays from the clients' start, and the others from the
start of the load.

| API, log, storage nodes; calls/s | 40, 15, 40; 550,000 | 60, 45, 120; 1,650,000 | 120, 45, 120; 1,650,000 |
|---|---|---|---|
| None (1e59245) | 30.0, 30.8, 30.2; 13.0 | 42.6, 43.1, 42.4; 20.0 | 56.1, 55.4, 55.1; 26.7 |
| Tree | 29.3; 12.8 | 38.6, 38.9; 20.2 | 54.0; 27.8 |
| Tree and proxies | 29.7; 13.9 | 41.1; 21.0 | 45.1; 24.5 |
| Tree and relayed pushes | 29.6; 13.1 | 37.2; 20.1 | 51.0; 27.5 |
| **All three** | 28.7, 28.6, 29.4; 13.0 | **31.5, 31.2, 33.2; 14.3** | **34.7, 35.3, 34.9; 16.8** |

The first column forces the relays on. Without that, the last row's build gave 31.3, 31.2 and 31.1. With 80, 30 and 80
nodes, a write fell from 39.4, 42.0 and 39.7 to 30.3, 30.6 and 30.9. With 3 of each it was 15.4 to 15.6 before and after.

| Packets a second at 60, 45, 120 | Leader | Follower | Log | Storage |
|---|---|---|---|---|
| None | 23,600 | 9,200 | 9,700 | 4,400 |
| All three | 11,200 | 4,900 | 3,000 | 5,800 |

**Proxies pay only with relayed pushes.** They run on log nodes, whose tunnels the pushes kept nearly 90% busy.

## The sequencer alone

**The target of 1,000,000 transactions a second with 400 subscribers was missed.** `test/scale/sequencerload` now
runs 400 subscribers and the proxies, in the driver's process. These runs had 400 clients, on 32 cores:

| Build; offered | Thousand transactions/s | Submit p50 (ms) | The leader changed |
|---|---|---|---|
| 1e59245, 2 subscribers; 1,000,000 | 720, 557, 683 | 76 to 103 | Never |
| 1e59245, 400 subscribers; 1,000,000 | 357, 304, 364 | 141 to 145 | Never |
| 3e806c3, tree; 1,000,000 | 272, 319, 519 | 106 to 121 | In the first two |
| 3e806c3, tree and proxies; 700,000 | 240, 446, 400 | 67 to 105 | In the third |
| The same; 1,000,000 | 205, 212, 397 | 84 to 183 | In the first |
| The same; 1,200,000 | 285, 211, 557 | 117 to 166 | In the second |

They show no gain, and do not exclude a loss. The machine's cores waited for its host for 2.0 to 6.4 s of each second,
and the first row had been [863 to 918](leader-threads.md) on a quiet one. The best round had the least such waiting.
No duplicate committed. Two observations need a quiet machine, with the subscribers on others:

- In 9 of the 12 runs with the tree, the last subscriber was 1 to 6 s behind. One that is 0.5 s behind its relay asks a
  follower, so subscribers that are all short of CPU bring the followers' old load back, now with shorter records.
- The cause of the five changes of leader was not recorded. The later build also leaves a
  [slow machine](leader-choice.md).

Proxies cannot raise the ceiling of the deciding thread, which was saturated at 2 subscribers too.

## The price

- **A hop.** On a fast network (0.5 ms round trips, no tunnels) with 230 nodes, a write stayed at 10.4 and 10.3 ms, and
  a read rose from 2.5 to 3.6. The leader's packets fell from 53,600 a second to 15,600. One run each.
- **A third more packets from storage nodes.** They forward a push without decompressing it.
- **So relays start at 48 storage nodes.** The model gains 7% at 40, but on separate machines of that size the leader's
  loop was a quarter busy, and its submissions did not queue.
- **And only under load.** 48 store processes on 4 busy cores served 300 calls a second. With all relays always on, a
  write took 12 to 23 ms against 6 to 12, and a read 3 to 8 against 1.5 to 2.7 (three alternating pairs). A client now
  needs 12 calls in progress, and a flush 16 recipients. Three more pairs then gave writes of 5.3 to
  9.5 ms against 9.5 to 14.9, which is within that machine's noise. The model at 60, 45, 120 gave 32.2; 15.3 (one run).
- **More records.** With 2.4 ms between records instead of 19, a leader on one loop at 150,000 transactions a second
  was 47 to 48% busy against 36 to 40%, and a submission took 4.3 ms against 12.4 (three alternating pairs).

## Options that lost

Commit 3b963b7 has the first four. Writes and reads at 60, 45, 120, one run each unless stated:

| Option | p50 | Why not |
|---|---|---|
| No push relays; a log node gathers for 4 ms before each flush | 35.3; 16.0 | Saves a third of the log's packets, against two thirds. With relays too: 32.2; 14.6 |
| The same, with proxies on the followers | 32.9; 17.0 | Four followers do not grow with the cluster, and each sent 14,000 packets a second |
| The same, on log nodes, with records 4 ms apart instead of 2.4 | 36.2; 15.4 | No gain |
| All three, gathering for 0.1 ms instead of 0.5 | 31.7, 31.6; 14.3 | Half again as many packets from the leader, to save 0.3 ms on a fast network |
| Dedicated proxy nodes (an earlier prototype, with 30 log nodes) | 32; 13 | A new role, for about the same |
| Proxies on storage nodes (the same prototype, 300 nodes) | 34; 19 | Version requests wait behind the replies to reads |
| Relayed reads (the same) | 31; 14 | With real processes, 20% more bytes and up to 10% more CPU |

## Wrong guesses

- **That the usual hedge would do.** It waits twice a mean that starts at zero and adapts over 32 samples. Then 60% of
  the calls were hedged, each hedge added a packet to the leader, and a write took 52 ms, worse than with no proxy. The
  estimate now starts from its first sample, and the factor is 4. About 5% are hedged, most of them at the start.
- **That the delay could follow the proxied calls.** A proxy that slows down gradually would then never be left.
- **That a hedge that wins proves the proxy late.** After a stall of the leader it always wins, by one hop. The proxy
  therefore gets one more hedge delay, and is never blamed when the direct call fails.
- **That a read waited 25 ms for an order record.** It waited 8 ms on the event loop first, and so 33.

## Guards

Half of the simulation's seeds force the relays on. Each guard was removed in turn:

| Removed | Fails |
|---|---|
| A proxy does not cache: it reuses a version for 50 ms | The history check, in 6 of 7 such seeds |
| Both checks for a gap: the relay's and its subscriber's | 3 of the 4 such seeds whose cluster has a tree |
| The hedge of a call | `TestFailedProxyCostsOneHedge`, for each fault |
| A storage node's fallback to a voter | `TestFailedOrderRelayCostsOneHedge`, for each fault but a crash. No seed fails, since reads use other replicas |
| The acknowledged pushes | `TestFailedPushRelayCostsOnePull`, for a delay and both partitions |
