# Hot items in ordinary schemas

## Problem
An `ALL` projection anywhere on the table, `ReturnValues` or `ReturnConsumedCapacity` took a balance off the [add path](hot-item-commit-time-add.md). What is not an add runs in groups, and a call waited for the running group and then for its own. One hot account's stream consumer reached 27,000 records a second on many machines.

## More adds
| Obstacle | Options | Chosen because |
|---|---|---|
| A projected attribute | Make the entry a pointer to the item; **give it a trailer** | A pointer costs every Query a second read. The trailer names attributes, since an entry holds only some |
| Returned attributes | Read the token's record back; **return the correction with the verdict** | The sequencer already keeps corrections, so it costs no round trip, also after a failover. The record gets the same correction, so a replay is equal |
| Consumed capacity | Assume 256 bytes of unknown constants; correct it from the images; **put the write units in the shape** | The first loses a quarter of all item sizes. The second needs several corrections on one value. The price is a conflict when a string constant takes an item across a multiple of 1 KiB |
| An absent attribute | Correct the old image too; **do not count the first conflict as contention** | It happens once per attribute, which is not worth a new stream format |

## Overlapping groups
[Pipelining](hot-item-commit-time-add.md#options) lost in 0.1.0: it extended the sequencer, and each call took a lock. This version pipelines whole groups, and needs no new mechanism in the store. An add whose bounds are one random number is a compare-and-swap on "who wrote this last". The only change was to check bounds on an unchanged key too.

In simulated time, on the cluster of `startBuiltInCluster` (2.4 ms round trip, no CPU time), with 128 clients in a closed loop and no adds. Each cell has three runs' calls a second, and the p50.

| Load | One group at a time | Up to four | Also serial after a failure |
|---|---|---|---|
| One item | 5,499, 5,539, 5,546; 24 ms | 8,653, 8,787, 8,818; 15 ms | 8,685, 8,716, 8,750 |
| Two of five items | 5,416, 5,420, 5,501; 24 ms | 8,761, 8,764, 8,799; 15 ms | 8,736, 8,770, 8,801 |
| Three items, a third of the calls on two | 4,365, 4,395, 4,534; 34 ms | 3,975, 4,042, 4,153; 35 ms | 4,243, 4,432, 4,470 |

The last row has four queues that abort each other, and gains nothing. Merging them would roughly double it, but senders must agree on when to do that, and a wrong rule would send every lukewarm item to one node. It was not built.

Against 0.1.0, by the same method, with this release's other changes to the store:

| Load | 0.1.0 | `c8500d5` |
|---|---|---|
| Adds | 8,262, 8,313, 8,478 | 8,899, 8,947, 8,992 |
| Adds with `ReturnValues` and capacity | 5,545, 5,548, 5,574 | 8,751, 8,825, 8,985 |
| Other updates of one item | 5,545 three times | 9,013, 9,188, 9,285 |
| Other updates of two of five | 5,437, 5,471, 5,545 | 8,941, 9,042, 9,159 |
| Three items, a third of the calls on two | 4,446, 4,448, 4,463 | 3,993, 4,101, 4,345 |

The last row lost 8%. It is the same with one group at a time (3,852 to 4,343 in six runs), so the overlap is not the cause, which was not found.

## Real processes
`lamina bench --workload breadth --cases 'hot item' --duration 1500ms`, on 3 API and 3 store nodes on a 32-core machine with other tenants. "Off" is the same commit with these adds, the overlap and the read-ahead disabled. Thousands of calls a second, three alternating runs; the first pair had the most CPU steal.

| Case | Clients | Off | On |
|---|---|---|---|
| Add (the same code, so this is the noise) | 256 | 9.6, 17.3, 20.1 | 16.9, 18.1, 22.0 |
| Projected | 256 | 10.6, 18.6, 20.3 | 17.5, 18.5, 20.6 |
| `ReturnValues` | 256 | 12.7, 21.8, 12.0 | 13.5, 19.3, 23.1 |
| `ReturnConsumedCapacity` | 256 | 9.9, 20.0, 16.8 | 16.0, 20.8, 23.4 |
| Other update | 256 | 10.5, 17.7, 16.3 | 17.2, 20.9, 22.1 |
| Other update | 4,096 | 27.2, 40.9, 41.9 | 38.8, 49.4, 47.9 |
| Other updates of two of five | 256 | 10.2, 15.4, 15.4 | 11.8, 19.3, 21.0 |
| Other updates of two of five | 4,096 | 16.2, 29.3, 27.9 | 30.8, 42.5, 45.6 |
| Records of one shard | 1 | 121, 131, 137 | 161, 163, 159 |

The wrong guess was that loopback would show the simulated gain. There a group is nearly as fast as an add to begin with, so the first rows are inside the noise, and other updates gain only until they equal adds. What adds gain is a round trip, and no dependence on one node.

## Leaving a queue
After an overload, nodes kept forwarding adds for over a minute, because a score falls by one per write. Clearing it when the owner ungroups an add raised the simulated p99 of an item with 100 writes a second, 30% of them not adds, from 36 to 47 ms. Subtracting one conflict's worth gives 38 to 40 ms, and five forwards per node and item instead of fifty.

## The stream of one item
A shard's pages are serial and hold 1,000 records, so 27,000 records a second is 37 ms a call: the HTTP round trip, the store's read, 1.2 MB of transfer and the consumer's parsing. 75,000 needs 13 ms.

| Option | Verdict |
|---|---|
| Read the next page's rows in advance, if the consumer keeps returning to this node | Chosen. It takes the store out of the call. [It was rejected before](stream-consumers.md) for needing state, but the state is only a cache |
| Check a page while fetching the next | Chosen, in the benchmark's consumer. Not timed by itself |
| Pages above 1,000 records | Rejected. DynamoDB refuses such a limit |
| Spread one item over several shards | Rejected. Consumers rely on an item's order |

What remains is a round trip and the transfer. With a 6 ms round trip and 130 MB/s that is about 17 ms, or 60,000 records a second, by calculation. It was not measured on separate machines.
