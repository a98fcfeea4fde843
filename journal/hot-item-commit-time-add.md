# Hot items: commit-time add beside group commit

## Problem
With [group commit](hot-item-group-commit.md) alone, on separate machines (8 API nodes, 3 ms round trip, 5,400 payments a second), a payment took 41 ms in the server and a settlement 29 ms. Half of the payments were forwarded, into groups of 1.2 calls on a typical node. Write p99 was 92 ms in `peak` and 58 ms in `uniform`. With 40 API nodes, 9% of transactions conflicted, and the hottest lanes collapsed from 2,400 payments a second on one merchant.

## Options
- **Groups:** forward to an owner, which commits one group at a time.
- **Pipelining:** forward, but let each call read the writes in flight on the owner. The sequencer checks that the named transaction committed and is still the key's last writer. It covers every write, and takes 550 lines. Commit `dc18504` holds it.
- **Adds:** the sequencer corrects an additive update instead of aborting it. Other writes still use groups. It takes 780 lines.

## Simulated time
The real table layer and built-in store (3 store and 8 API nodes), with a 3 ms round trip and no CPU or disk time. Arrivals are Poisson, 2.5% of calls have a concurrent duplicate, and there are 100,000 payers and 3,333 merchants. A run measures 2 s, after 0.5 s of warm-up (5 s for the first two rows). The test is `internal/table/hot_item_simulation_test.go` in `dc18504`. Each cell has the median run's p50, then the p99 of three runs, in ms.

| Traffic, calls a second | Groups | Pipelining | Adds |
|---|---|---|---|
| Uniform merchants, 5,400 | 14.0; 31.5, 31.4, 31.4 | 14.0; 31.4, 31.3 | 14.0; 17.7, 17.2, 18.0 |
| Zipf merchants, 5,400 | 16.1; 32.2, 32.1, 32.0 | 15.5; 31.3, 31.0 | 14.0; 17.7, 17.9, 17.5 |
| One account, 10% conditional debits, 10,000 | 21.0; 28.0, 28.0, 28.1 | 16.5; 20.9, 20.8, 20.8 | 14.1; 17.2, 17.3, 18.0 |
| Zipf merchant and a fee account, 5,400 | 20.9; 28.2, 28.2, 28.3 | 16.5; 20.9, 20.8, 20.8 | 14.0; 16.2, 18.1, 17.8 |
| Two accounts that meet in 1% of calls, 2,000 | 27.1; 51.2, 51.2, 69.5 | 26.9; 52.0, 53.5, 51.1 | 12.6; 15.6, 15.4, 15.4 |
| One account, 1% other updates, 2,000 | 20.9; 28.5, 28.5, 28.3 | 16.5; 20.9, 21.0, 20.9 | 20.9; 28.6, 28.4, 28.8 |
| One counter with `ReturnValues`, 2,000 | 21.0; 28.5, 28.5, 28.6 | 16.5; 20.9, 20.9, 20.8 | 21.0; 28.5, 28.6, 28.4 |

One pipelining run reached the real-time limit of the test before its first two rows. In the Zipf row, groups and pipelining forward half of the calls, and adds none.

## Real processes
`lamina bench` on 3 API and 3 store nodes, 30,000 accounts, 16,000 calls (2,160 payments) a second offered for 6 s, the two builds alternately. The 18 cores were shared with other work, at a load average near 50, and most runs were overloaded. Every run had 0 violations, as did `token-only` with adds. "Two hot" is `peak` with one payer for all payments.

| Workload | Design | Payments a second | Server CPU per payment (µs) | Pay p99 (ms) | Settle p99 (ms) |
|---|---|---|---|---|---|
| `hot-account` | Groups | 950, 344, 2,065 | 4,385, 7,575, 2,141 | 4,981, 8,258, 1,049 | 2,556, 2,556, 623 |
| | Adds | 1,995, 1,772, 1,941 | 2,040, 2,004, 2,304 | 1,802, 2,228, 852 | 1,901, 2,163, 950 |
| `peak` | Groups | 1,082, 1,274, 2,050 | 2,288, 2,262, 2,222 | 3,015, 3,211, 803 | 2,949, 2,716, 500 |
| | Adds | 1,568, 1,468, 2,283 | 2,132, 2,267, 2,666 | 2,818, 2,621, 279 | 2,879, 2,556, 262 |
| Two hot | Groups | 2,383, 1,782, 2,181 | 2,232, 2,183, 3,773 | 623, 2,687, 49 | 451, 1,311, 28 |
| | Adds | 1,280, 2,250, 2,159 | 2,695, 2,212, 3,906 | 3,080, 688, 98 | 2,621, 721, 109 |

The noise exceeds any difference in CPU per payment, except where groups collapsed. What the runs do show is the ratio within a run: with adds a payment's p99 is that of an uncontended settlement (0.9 to 1.2 times), and with groups it is 1.0 to 3.2 times that.

## Decision
Adds stay, beside groups. Pipelining is removed.

- The wrong guess was that the hottest items make the tail. Pipelining cut their p99 by a quarter and left the Zipf p99 where it was. That tail is one retry on items with a few writes a second, which are too cool to forward and which every node must learn about by a conflict of its own. Uniform traffic has the same tail. A fourfold contention score did not help within 7 s either (p99 30.9 ms, one run). Only adds remove those conflicts.
- Pipelining fell behind when CPU was short. In `hot-account` with 810 payments a second offered, it did 400 and 30 where groups did 866 and 812; the second run followed a rework of its locking and timeouts. The likely cause is that every call takes the lane's lock in turn, where a group has one goroutine; this was not confirmed.
- An add has no owner, so an API node's failure stalls no item, and no one node bounds an item's rate.
- Adds cost the most risk: the sequencer holds item data, stored values have a trailer, and a slot of the conflict table grew from 16 to 24 bytes. Pipelining is better for the last two rows, but a third mechanism is not worth 8 ms there, and FoundationDB could use neither.

## Choices inside adds
- **Storage only appends bytes.** The correction is a suffix that the table layer's decoder applies, so the store knows nothing of items, and numbers need no fixed width.
- **Every eligible update is an add,** also on a cold item. One ordinary write would abort all adds in flight, so nodes must not have to agree on what is hot.
- **A declined payment submits bounds without deltas.** Otherwise 1% of payments would be ordinary reads of the hot merchant.
- **The first version kept adds out of lanes.** With 1% other updates, each of those reserved the item and aborted the adds: 0.9 to 1.0 aborts per call, and a p99 of 55 and 85 ms. Now aborted adds join the lane, and the lane releases them after 16 groups of only adds.
- **Not built:** corrections in results and index projections. Those calls use groups.

## The collapse of slow lanes
A call that timed out on the owner ran on its sender, so an overloaded lane split into 40 whose groups aborted each other for good. It is now forwarded again. Groups are twice as large, and were halved when members' other items aborted them, which [caused starvation](hot-item-starvation.md). A reservation lasted 100 ms, less than a slow retry; it now follows the retry interval.

One simulated run each, before the reservation change, with 40 API nodes, 5,000 calls a second on one account, a jittery 100 ms cycle, 5% duplicates and a descriptor change every second. No call failed.

| Traffic | p50 | p99 |
|---|---|---|
| Only adds | 99 ms | 232 ms |
| One other update during the run | 135 ms | 381 ms |
| 1% other updates, so always groups | 191 ms | 357 ms |

## What failed: a sharing score
Three hot accounts, written singly and in pairs by calls that are not all adds, keep their own lanes and the shared lane in conflict. Commit `fffcabb` sent all calls of such an item to the shared lane. With 150 `lamina-check` clients, the p99 of transactions fell from 784 and 696 ms to 328 and 349 ms. But near the threshold the nodes disagree: for two items that rarely meet, simulated p99 rose from 54 to 141 ms (one run each), and the slowest real call got no faster (1.0 to 1.5 s). It was removed. An owner that decides for all senders might do better.
