# A log node's threads

## Problem

On separate machines at 1,400,000 calls a second, a log node's one loop was 62 to 78% busy and its other three cores
idled. An append took 22 ms with a sync of 0.8. Busy clients send at the same instants, so the loop's work comes in
bursts, and an append waits for most of its burst. Log nodes are also the proxies, whose calls waited there too.

The profile of one such node at an offered 1,830,000, as shares of its CPU time:

| Work | Share |
|---|---|
| Compressing pushes | 24% |
| Compressing a relayed push a second time, in the link | 2% |
| Decompressing batches | 6% |
| Decompressing in the link: batches that the client's link had compressed a second time | 1% |
| Cutting batches | 16% |
| Encrypting and writing to sockets | 13% |
| Serving pulls, on goroutines | 5% |

That node was no proxy. A proxy also decompressed each submission and compressed it again.

## Options

| Option | Verdict |
|---|---|
| The client lays out a compressed section for each storage node, and the log node only slices | Not built. The zones divide the keys differently, so the client would cut and compress three times instead of once, in blocks of about 2 kB. That moves the work to the API nodes, which saturate first, and changes the stored batch |
| Push without compression | Not built. It adds bytes on two hops, and a tunnel's cost for them cannot be measured on one machine |
| Move the clients' connections to [balanced loops](read-loops.md) | Not built. A proxy call shares its connection with the appends, so it would still wait for the cutting, and a disk completion for the pushes |
| **A loop for each stage, and no second compression** | **Built** (f58c86fd) |

The first loop keeps the sockets of the clients, the disk and the proxy. A node with four cores cuts on a second loop and
pushes on a third. With eight cores, two loops cut and three push, each to its own groups of storage nodes and through
its own connections. A batch is still cut before it is written, because its reply names the nodes that it touches.

No state decides when to use the loops. A batch leaves the first loop from 12 KiB, and a flush from 32 KiB, with 4 KiB
added for each message. So a light load wakes no other thread. A node that also has storage leaves the loops to its reads.
The bytes that wait for either stage count towards the log's queue limit and its report.

`rpc.PackedPayload` is a payload as it is transmitted. A client compresses a proxied call once, and a proxy or a push
relay copies it.

## Result

`test/measure/log-node` at 100,000 calls a second on 32 cores, with 7 API and 9 storage nodes. The log node has four
cores, and about the bytes of one of 30 at 1,000,000 calls a second. 73f6e15e against 9e35873b, three times alternately.
The host withheld 4 to 7 cores during the first pair, which overloaded the cluster. No answer was wrong.

| | One loop | Stages |
|---|---|---|
| First loop busy | 0.52, 0.43, 0.43 | 0.23, 0.20, 0.22 |
| Cutting loop | | 0.15, 0.14, 0.15 |
| Pushing loop | | 0.24, 0.21, 0.21 |
| Mean append, ms | 46, 4.1, 4.0 | 5.7, 3.1, 3.0 |
| The node's cores | 0.35, 0.49, 0.49 | **0.58, 0.58, 0.61** |

So the busiest loop has half the load, and the wake-ups and the moves between caches cost a fifth more CPU time. This
cluster is too small for relays. The second compression of relayed pushes, and that of proxied calls, are therefore not
in these figures. The first was 2% of the profile above, and the second has no measurement.

## What stands in the way

- An append takes the cut and then the sync. Overlapping them would save at most the shorter, under 1 ms.
- A proxy still decompresses and compresses a reply of over 2 KiB.

## A storage node's applier needed no change

At 34,000 calls a second for each storage node of 8 cores (54 nodes, offered 1,830,000), `applyStep` took 0.38 cores on
two profiled nodes, of which the write buffer's inserts were 0.27. Those nodes applied 192,000 keys a second, since the
cluster answered 1,531,000 calls. By proportion 40,000 answered calls take 0.54 cores. Steps of that size already run on
the applier's goroutine, and the median node's first loop was 20% busy.
