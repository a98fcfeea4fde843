# Conflicts by attribute path

## Problem
A [commit-time add](hot-item-commit-time-add.md) followed only adds of the same top-level attributes. A nested balance, separate totals, an edit or a check put an item in a [queue](contended-items.md). That kept 64 to 70% of the rate on four cores, and a connected set of accounts can use only one API node. The limit is the rate of plain adds, since those calls do not truly conflict.

## Options
| Design | Verdict |
|---|---|
| Only queues | The state before. See the results |
| Adds on any numeric path, with checks as bounds | Not built. A correction must then name other calls' fields all the same, so edits cost little more |
| **Every field that an action reads, sets or adds to** | Kept |
| Index keys too | Not built. A mutation is cut into slices by its key before it is ordered, and the key of the entry to clear would be known only afterwards. Such updates, as in `transfers`, stay in queues |

## Design
- **The sequencer keeps the last write of each field,** with its version. One pass over two sorted lists gives the verdict, the correction and the next state. A state that drops a field refuses the reads before it.
- **A path is an attribute's index and then map entries' names.** Names throughout would allow an add to create attributes, but add about 17 bytes to each payment's correction. Paths conflict if one is a prefix of the other, so a group's link is the empty path, and needs no case of its own.
- **An edit must change the item,** or a serial execution would write no stream record. So it names one constant that the field must not already hold.
- **Consumed capacity depends on every attribute.** A call that returns it still follows only adds of its own shape. The shape now has the size of the rest of the item, since two calls' texts can cross a unit only together.

## Simulated time
The real table layer and store, 3 API and 3 store nodes, no CPU time, 128 clients in a closed loop, and transfers among 100 accounts with Zipf skew on both sides. Single runs. A cell has calls a second, and the p99 in ms. Queues are `10161dcb`, and paths `d05b5c4a`.

| Load | Queues, 2.4 ms round trip | Paths | Queues, 10 ms | Paths |
|---|---|---|---|---|
| One shape (control) | 9,213; 16 | 9,240; 16 | 2,702; 48 | 2,678; 48 |
| Nested balance | 8,497; 21 | 9,397; 16 | 2,019; 143 | 2,677; 48 |
| Separate totals | 8,626; 20 | 9,238; 16 | 2,338; 126 | 2,690; 48 |
| 1% edits | 2,602; 201 | 9,344; 16 | 833; 723 | 2,675; 48 |
| 1% checks | 2,732; 161 | 9,157; 16 | 782; 778 | 2,705; 48 |
| 0.05% payouts of all accounts | 3,143; 200 | 9,372; 16 | 1,396; 340 | 2,689; 48 |

With paths, none of these forwarded a call.

## Real processes
A quiet 32-core machine ran `c186d36b` and `4c3ea95c` alternately, four times each. 2 API nodes, 3 store nodes and the generator of the [earlier runs](contended-items.md#results) shared 4 cores, with 256 clients for 4 s. Every balance was right. A cell has each run's share of the mean of a control before and one after. The two controls of a run differed by up to 55%, partly because two other clusters ran on other cores, so only the larger differences count.

| Workload | Queues, % | Paths, % | p99 in ms, queues | Paths |
|---|---|---|---|---|
| `fee-shards-edited` | 78, 87, 77, 84 | 88, 80, 102, 91 | 55 to 101 | 46 to 51 |
| `fee-shards-checked` | 80, 70, 71, 73 | 82, 78, 96, 92 | 70 to 89 | 53 to 59 |
| `fee-shards-nested` | 99, 78, 87, 74 | 83, 93, 111, 100 | 46 to 52 | 42 to 55 |
| `fee-shards` with payouts | 84, 77, 73, 78 | 104, 101, 110, 119 | 85 to 106 | 36 to 39 |
| `wallets-totals` | 68, 66, 51, 62 | 92, 80, 104, 84 | 61 to 85 | 35 to 47 |
| `wallets`, nested | 75, 71, 55, 62 | 82, 78, 92, 81 | 56 to 67 | 47 to 55 |
| `wallets`, edited | 96, 76, 74, 89 | 87, 90, 110, 97 | 81 to 121 | 35 to 57 |
| `wallets-indexed`, still in a queue | 80, 66, 59, 72 | 71, 59, 89, 71 | 49 to 64 | 36 to 52 |

| Cost | Queues | Paths |
|---|---|---|
| `peak` at 25,000 calls a second on 8 cores, payments per CPU-second | 871, 933, 886, 929 | 967, 939, 952, 980 |
| `BenchmarkOrderPayments`, ns per transaction: the median and range of 12 runs | 507; 464 to 608 | 531; 486 to 651 |

The gain in `peak` has no known cause, and is probably noise. **The deciding thread is about 5% slower,** and the aim was no cost. A payment's state grew from about 90 to 120 bytes. The first version cost 3 to 18% more on a busy machine. It now requests each state two transactions ahead, encodes a cold key's state on the connection's thread, and allocates a batch's corrections once. That machine was too noisy to time those three apart.

## What failed
- **A rule that the whole add must change something** (`48b2af08`). A group could not merge edits under it, so an item with frequent edits never left a queue that it had once entered. `02c54357` has the rule for one field.
- **Letting a queue try adds on every item.** Where calls do conflict on a path, it aborted its groups four times a second. A check of a timestamp that payments set fell from 2,484 to 1,831 calls a second at 10 ms. Since `ffa007f5` a group notes such conflicts among its own calls, which gives 2,472.

## Puts among adds
Paths moved more schemas onto an older cliff. A write of a whole item makes only that item exclusive, and aborts any other queue that adds to it. So a queue lost a group for each put of any of its items. Calls a second in the same simulation, with separate totals, at 2.4 and 10 ms, single runs:

| Share of whole-item writes | 0.1% | 1% | 5% |
|---|---|---|---|
| Before paths: always one queue | 8,623; 1,666 | 8,793; 2,440 | Not run |
| Paths | 7,263; 2,441 | 4,642; 1,271 | 3,651; 873 |
| **All items exclusive after three such aborts** (`9a67d86b`) | 7,909; 2,434 | 8,231; 1,482 | 8,359; 2,137 |
| That, and one direct retry with a reservation | 9,064; 2,530 | 7,270; 2,008 | 8,380; 2,083 |
| Instead, such a write is corrected as an add is, and adds retry directly | 9,176; 2,693 | 8,381; 2,460 | 3,967; 1,051 |

The last two were uncommitted prototypes. The retry gained no more than it lost elsewhere. The last row was only a timing model, with no correction of a removal. It is the best way to keep rare puts off one node, and needs trailers that map one item's attribute indexes to another's.

## What stands in the way
- An update of an index key, a put, a removal and a new attribute need a queue on a hot item. With a 10 ms round trip, [rare ones](bugs/item-alternates-between-adds-and-queue.md) still cost up to 30%.
- A queue that makes all its items exclusive draws their traffic to one node. That has not run on separate machines.
