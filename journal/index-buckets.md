# Index buckets

## Problem
Every payment enters and leaves `status=PENDING`, ordered by time. Entries are blind writes, so they cannot conflict, but they are 2 of the 18 keys of a payment and its settlement, all at the tail of one range. Splitting cannot spread a tail. By calculation, a replica of that range carries about 1.3 times the mean write load on 12 storage nodes and 2.4 times on 43, before any rebalancing.

## Options
| Option | Verdict |
|---|---|
| A fixed bucket count per index | Every Query of a cold value, such as an order id, would read every bucket. |
| A bucket count per value, in the descriptor | Chosen. Cold values keep one range read. A change makes every node reload the descriptor, and [at first](api-cost.md) aborted the writes in flight, so changes must be few. |
| Counts that also shrink | Needs entries to be moved or empty buckets to be proved empty. Not built, so a table is limited to 2,000 hot values. |

## The first layout was wrong
The key first began with a hash of the value and the bucket. Query worked, but Scan could not: `LastEvaluatedKey` holds only attributes, so it cannot say which bucket the scan had reached. With the bucket byte in front of the hash, the rest of the key is the same in every bucket. Query and Scan became the same merge, and a cursor is valid at any bucket count. The property test grows counts and moves entries between pages.

## When a value grows
Each API node samples one in eight of its index writes and assumes that the other nodes see the same mix. An absolute rate alone does not fit both a small cluster and a large one, so a bucket may take at most 1/64 of all keys written (unless that is under 250 a second), and at most 6,000 a second. At 75,000 payments a second that gives PENDING 32 buckets and the hottest merchant at most two, so the frequent query for a merchant's newest payments stays cheap. Counts never shrink, so the estimate is a lower confidence bound, three standard deviations below the sample.

## Measurements
In simulated time, with 40 API nodes and 75,000 new PENDING entries a second (no settlements), the count went 2, 4, 8, 16 within 0.7 s and then stayed. Those changes aborted 0.8% of the 300,000 writes, and no merchant gained a bucket.

On real processes (3 API and 12 store nodes, `peak`, 30,000 accounts, about 650 payments a second for 25 s, one run each), by keys applied per storage node:

| | Busiest node / mean |
|---|---|
| One bucket | 1.18 |
| Automatic buckets | 1.12 |

So 12 nodes do not yet need buckets to stay under 1.5. The machine was overloaded by other work, so these runs say nothing about throughput, and 43 nodes were not run.
