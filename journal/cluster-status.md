# Cluster status

## The problem

The page of 0.1.0 plotted one node's call histogram beside the leader's view. With two of three store nodes paused, refusals counted as traffic, which rose tenfold, and the page said "Throttling: none". A dead API node appeared nowhere.

## Where the figures come from

| Option | Outcome |
|---|---|
| API nodes write their figures to the store, or send them to the leader | Rejected. They would vanish in an outage, when they are needed |
| The page fetches every node's admin port | Rejected. It needs every node's token and certificate in the browser, and leaves the command out |
| Query Prometheus | Rejected. A first cluster has none |
| Ask each node over the connections between nodes | Chosen. It costs one small call per node and poll, shared by concurrent viewers |

The list of API nodes is their heartbeats, which now stay 15 minutes instead of one. In an outage nobody can read that list, so each node keeps its last copy, and the command takes one from a seed.

Each API node samples its own metrics once a second. Taking differences in the collector would need no sampling, but the command would have to wait between two polls, and "last read 4 minutes ago" needs a memory anyway.

The report becomes text in Go, once. The page only lays out tables, so nearly every fault is tested in the simulation, and the browser test covers what only a browser shows.

## Latency

A 5.1 s call read as 9.9 s, by interpolation between the buckets of 2.5 and 10 s. More fixed buckets would move the error, not bound it. The histograms now also have Prometheus's native buckets, eight per doubling, which are within 4.5% everywhere and can be added across nodes. The classic ones stay for existing rules, with two more around the request timeout.

## The browser

The page took every failed poll for a dead node. It now names a 401, and polls get no challenge, since a password dialog could hold one until its timeout. Chromium showed two more things:

- We expected the page to recover when the old token became valid again. Chromium forgets a rejected password, so the page tells the user to reload.
- The plot and the table differed for one node's p99, 17.8 against 15 ms. With exactly 200 calls the rank is on a boundary, and the order of a floating-point sum chose the side.

## Problem or warning

Scripts wait for exit code 0 between restarts, so only what makes a restart unwise is a problem. A dead API node, a missing backup and a risky zone layout are warnings. Throttling is a problem only above 10% of a node's calls, because below that it is usually one client meeting its own limit.

## Attributing load

With all load on one table, the hottest range was named after the idle tables that shared it, in catalog order. The fix could add no work to each call.

| Source | Used for | Why not for more |
|---|---|---|
| Admission control's calls by table | The order of tables | It knows no index, item or range |
| The index monitor's sample of one entry write in eight | The order of indexes | It sees no reads |
| The 64 keys that storage samples for each range, cut to six bytes | Shares of a hot range; items with many reads or adds | It sees a group of writes as one: with this source alone, an item with 300 writes a second in bursts was not listed |
| A count for each committed group | Contended items | Reads and adds pass through no queue |

An item is named by its Scan segment, which the key's hash gives. Anyone with the right to read the table can then find it, and the admin token reveals no key. Simultaneous reads of one key on an API node reach the store as one, so 300 reads a second in bursts were not listed; nor do they load the store.
