# Checking histories

## Problem

Conserved balances show a lost or doubled payment, but not a stale read, an index that lags its table, or a decline on an old balance. Those need a check of strict serializability over multi-item transactions and range reads, on hundreds of thousands of calls.

## Options

| Option | Assessment |
|---|---|
| Search for a linearization (Porcupine) | Not built. Transactions prevent partitioning by key, and the search is exponential in the concurrent calls, of which a fault leaves 150 open |
| List-append items, with the version order taken from reads | Not built. A hot item grows with every write, and it is not the `ADD` update that payments use |
| A version and a writer id in each item, with the order taken from the stream | Chosen. Items stay small, and the stream is checked by the same pass |

The server proposes the order, so the checker treats it as a certificate: it replays each step on a model, compares it with all responses and a final scan, and looks for a cycle. Real-time order uses one extra vertex per call, so the graph stays linear in size.

One case is incomplete. A read that lacks an entry, and overlaps both the entry's creation and its removal, may precede the first or follow the second. Each such read is checked against the finished graph, but combinations of them are not searched.

## Partitions without privileges

Network namespaces need root. A plain TCP proxy in front of each node cannot tell which node connected, since all come from loopback. So each node gets its own certificate, and the proxy terminates TLS and reads the source from it. A blocked link holds its bytes, so healing also delivers old messages.

## Does it find defects?

Four defects were put into the server, one at a time.

| Defect | First result | Change |
|---|---|---|
| Reads use a cached read version | Found by 3 of 3 tests | |
| A read version is not confirmed by a majority | Found by isolating the leader's zone | |
| The token is not in the read set | **Missed**: duplicates also conflict on their items | Two writes on disjoint items race under one token: 17 and 29 violations in two tests |
| An unknown outcome is reported as a refusal | **Missed**: hedged retries kept the call open, and few commits were in flight | Calls that stop on a refusal are not hedged, and a test with 150 clients blocks only replies: 12 violations |

## What it found

Wiping one zone's disks after another, each time waiting for a healthy status, left four of six storage nodes catching up indefinitely. A wiped node replayed the order from its start and waited for a batch whose holders had all been wiped. The status was healthy although unflushed batches had lost copies. Storage now resets when a batch is lost, and a log node's restart forces a flush and is unhealthy until then.

## A wrong failure

The growth test once timed out in its final reads although every call succeeded. The consumer read 16 shards one after another, and on a busy machine a generation of shards took longer than the 5 s rollover, so it never reached the open ones. It now reads shards concurrently and stops at those listed after the last write, which hold every record.

## Paths that no run reached

Broken guards showed that the history covers overlapped reads, losing duplicates, key filters and gained ranges ([results](invariant-guards.md#review-of-the-latency-changes)). But no call had a `Segment`, and no `GetRecords` a `Limit`, so a page was rarely full. The final scans now use one to three segments, and the final consumer starts each shard with three pages of four records. A defect in each path then failed 4 and 20 of 20 seeds.

Only directed tests cover a Scan during writes, a schema change within one call's round trip, and the wrap of the conflict table's generations.

## A delayed leader shed commits

Two of 2,500 simulation seeds refused 95% of commits for 30 s. Both delayed the leader's network by about 330 ms. Storage lag is the age of a reported version on arrival, so every node seemed to exceed the 250 ms target. Seed 1469 failed 24 of 24 runs, also on the code from before the latency changes. Admission now subtracts the round trip of the node's reports, and both seeds pass 24 of 24.

## The check of commit 703eaa0

The full fault suite passed on its first run, as did simulation seeds 3000 to 5999.

The one run on separate machines was incomplete. It had 3 API and 6 store nodes, 36 clients and 68,224 commits in 165 s. One store node, one zone and, five times, all store nodes lost power. The leader was isolated, an API node killed, a store node paused, a disk slowed, and the leader's clock set an hour ahead.

`lamina-check` exited with 1: its final stream reading got `TrimmedDataAccessException`, which failed two checks and skipped seven, including those for lost writes and serializability. The probable cause is that the API nodes had `--stream-retention 60s`, while the check reads each stream from its start. The age of the trimmed records was not verified, and the run was not repeated. The retry check passed 21,456 comparisons, the cluster became healthy unattended, and `lamina verify` found no problem. So for storage that ingests table files, only simulated disks show that a power loss keeps every acknowledged write.

## After the revert of general compression

With general message compression reverted and the peer thresholds raised, one run of the full fault suite on one machine passed all 28 tests, with no violation in 44 histories of 804,175 attempts, and the simulation's ten fixed seeds passed too. That run sent no overload and cut no real power, and no test covers the new 3 ms floor for avoiding a slow peer.

The run on separate machines was then repeated at 8ae90cc and at 703eaa0, with the same seed, client count, duration and kinds of fault, and 24 hours of stream retention. The fault times were chosen anew. All ten checks passed both times, over 180,869 and 190,182 attempts, each through five power losses of all store nodes. An author of the code ran these two.

## The check of commit f64c268

A checker that had written none of the code ran it. The fault suite passed all 28 tests, and so did simulation seeds 500000 to 500999. On separate machines, 148,069 attempts beside 3,200 to 9,000 benchmark calls a second showed no violation, through six power losses (three of all store nodes), four partitions and four pauses. Index buckets grew and ranges moved meanwhile.

One API node's power loss stalled commits for 648 ms against a target of 250. Saturation of the other two is the probable cause: on one machine a kill stalled saturated nodes for 165 ms with TLS and 41 ms without, and unsaturated ones for 14 and 7 ms. No fault run had more than 12 store nodes, and the checker's queries have no sort key bounds or cursors.

After the last fixes, another independent run at 0cee347 passed the fault suite, with 908,227 attempts, and seeds 800000 to 800199. It did not use separate machines.
