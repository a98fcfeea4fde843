# One heartbeat for the API nodes

## Problem

Each API node wrote a row and read those of all others in two exchanges: once a second for the owners of hot items, and twice a second for rate limits. Every API and store node also read the first kind each 10 s for the status. With 130 API nodes, that is 16,900 rows a second from one range, and 33,800 more if a limit is in use. Neither exchange told a node [that others have payments](bugs/batch-only-node-does-not-yield.md).

## Design

A node writes one heartbeat, with its identity and load, and reads one summary. One node reads all heartbeats and writes the summary, so 130 nodes read 260 rows a second, and up to 780 with a limit. These are counts from the code; `TestOneNodeScansAndAllKnowTheOthers` shows that one of 30 nodes scans.

- **No election.** A node that finds the summary old, or sees that it lacks a node or a kind of load, scans and replaces it with a blind write. The last writer continues. So nothing conflicts, and news of a first payment or a first limited call needs one hop, not two.
- **The list of nodes is not in the summary,** only its hash. A node scans once when the hash changes. That keeps the value small at any size, and costs each node one scan for each node that joins or leaves.
- **A node subtracts its own part** from the sums. The summary names its read version, and the node remembers the commit versions of its last heartbeats, so it subtracts the very load that was added.
- **A node without a peer address,** as on FoundationDB without certificates, writes only while it has load. An idle `lamina dev` commits nothing.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Sums in the sequencer's replies | FoundationDB has no such path |
| Atomic adds to a shared counter | `kv` has adds only as an optional capability, and a dead node's part would never leave the sum |
| Gossip between API nodes | Nodes without a peer address have no connections |
| A tree of summaries | The one scan of 1,000 rows a second does not need it |

## The yield on real processes

The simulated test holds payments within twice their quiet latency. Real processes showed no gain: three store nodes shared one core, one API node had 400 scanning clients, and another had 500 calls a second of `peak`.

| | A write's p99 in ms, four runs | Scanned MB/s |
|---|---|---|
| Without the other node's rate | 45, 78, 37, 44 | 186, 145, 206, 188 |
| With it | 49, 37, 34, 164 | 178, 175, 185, 139 |

The quiet p99 was 7 to 17 ms. The limit did apply, in 9 of 16 samples against 2. The likely cause is that payments waited for the core that the three processes shared, which a storage node's queue does not show. It needs a run on separate machines.

## Costs

A demand reaches the other nodes up to 250 ms later than before, and a dead node leaves their lists up to a heartbeat later. Probes still move its hot items within 0.3 s. The summary holds the 1,024 busiest subjects of rate limits; for any other, a node acts as if it were alone.
