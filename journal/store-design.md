# The design of the built-in store

## Problem

A payment writes about 12 keys in about 10 key ranges: three items, five index entries, three stream records and a token. They must commit together, 75,000 times a second, and the default build may need nothing but Go.

## Options

The figures for existing stores are from probes made before the product existed: raw key-value transactions of 4 reads and 12 writes, three replicas on one machine and one shared disk, one million accounts, one run of 45 to 60 s each. FoundationDB saturated that disk, so the two cannot be ranked on writes.

| Option | Measured | Why not |
|---|---|---|
| FoundationDB 7.3.77, 14 processes | 3,200 transactions/s at 2.9 ms of CPU each; 1,200/s under Zipf 0.99; 150/s on one hot key. Commits stall 4.5 to 4.6 s after a log process is killed, and 17 to 18 s after one is paused. | It needs a C library and a separate server, and rebuilds its write path whenever a log process fails. It stays as the second store and the yardstick. |
| etcd 3.7.5, 3 members | 3,000/s at 3.5 ms of CPU each; 150/s on one hot key | One Raft group carries and stores every byte, so it cannot hold 4 TB. |
| A Raft group per range, with two-phase commit | Not built. By count: 10 groups × 2 phases × 4 Raft messages is 80 messages a payment, before batching. | One small RPC costs 30 to 60 µs of CPU on each side on our test machines. Locks would also be held on hot accounts across both phases. |
| **Durable first, ordered afterwards** | See [the current figures](../docs/performance.md). | Chosen. |

In the chosen design a batch goes to any three log nodes, and Raft carries about 40 bytes per batch. Messages grow with the tick rate and the node count, not with the payment count. A failed log node is replaced per batch, so only the leader's failure pauses everyone.

## Decisions made while building it

- **The pushing log node computes the routing, not the client.** It has to cut the batch anyway, so the range lookup is done and written once. The order record carries the map's epoch, and a storage node that has gained keys since that epoch pulls its slice. The first plan marked every node when the map was stale, which would have made each range move cost every node a pull.
- **A versionstamped key routes by the interval of stamps that its batch can get.** Routing to the last range of the prefix is wrong once a boundary lies above the tail, which a pre-split can cause. Storage filters the key again after stamping.
- **Log nodes do not follow the order.** They keep a batch until the trim version passes its expiry. That costs 5 s of extra retention and saves a subscription and a table of ordered batches.
- **A node id belongs to a name, not to a disk.** An empty disk is the position "version 0", so a wiped, rolled-back and merely slow node all take one path: catch up from the log, or be reset.
- **Fewer than five log nodes accept two copies.** With three copies required, three nodes could not commit after losing one, although three sequencers promise exactly that.
- **Own RPC framing instead of HTTP.** A 128-byte TCP call cost 30 µs of CPU for both sides on loopback, against 38 µs for fasthttp and 75 µs for net/http with 2 kB. Frames from many callers also share one write, which HTTP/1.1 cannot do.

## A wrong guess

Clients first routed every read by the newest range map. The contract suite's lifetime case failed on its first run: a range had moved to three new nodes within a second, and none of them had the older version. The client now falls back to the replicas of the last 5 s of maps.
