# Hot items: group commit

## Problem
With optimistic retries an item takes one write per read-to-commit interval. FoundationDB and etcd both measured 150 a second on one account. Under the benchmark's skew, 45% of payments go to a merchant that gets more than 10 a second.

## Method
Unless marked as real, figures are single runs in simulated time, on the cluster of `internal/table/group_test.go` with other node counts and rates. It runs the real table layer over a store that takes 3 ms to read and 9 ms to commit and has no key reservations; a forward adds 2 ms. CPU time is not simulated.

## Options
One item, 40 API nodes, open loop, a 5 s deadline:

| Design | Offered per second | Done per second | p50 | p99 | Aborts per call |
|---|---|---|---|---|---|
| Retry with random backoff | 200 | 134 | 644 ms | 4,804 ms | 52 |
| Each node groups its own calls | 2,000 | 1,783 | 216 ms | 1,452 ms | 1.1 |
| Calls are forwarded to one node and grouped there | 10,000 | 9,923 | 20 ms | 33 ms | 0.007 |

A lone call is a group of one, so there is a single write path. A group writes the hot item's head once. Its serial CPU is about 15 µs per payment (`BenchmarkGroup`, real); parsing, fingerprints and replies run on the callers' goroutines.

## When to forward
A forward costs an RPC and a second parse, and a conflict costs a whole attempt. The first idea, "hot for 30 s after a conflict", depends on the node count: one of 40 nodes sees a conflict on a merchant with 10 writes a second only twice a minute. A score that counts writes does not: plus 10 when a write conflicts or finds its lane busy, minus 1 when it does not.

Zipf 0.99 over 33,333 items, 10,000 writes a second, 8 nodes:

| Policy | Forwards per call | Aborts per call | p99 | p99.9 |
|---|---|---|---|---|
| Always forward | 0.875 | 0 | 26 ms | 28 ms |
| By score (chosen) | 0.375 | 0.013 | 27 ms | 34 ms |

## Several hot items in one call
The call takes the lane of its most written item. If two are comparably hot, it takes one shared lane, because a lane per item would conflict constantly on transfers among a few accounts.

Two busy lanes can still share an item, and then the faster keeps winning. The built-in store has reservations for this; FoundationDB has none. So a lane that has lost three times asks the other to pause. With two hot items that meet in 1% of 2,000 calls a second, that took p99 from 173 to 57 ms and the slowest call from 613 to 151 ms.

## What failed: a timeout on the forward
The first version left an owner that had not answered for 200 ms. It passed in simulation. On real processes on an overloaded machine, a group took about 70 ms, some calls passed the timeout, and the lane split over all three nodes. Their conflicts then kept calls above the timeout: payments had a p99 of 3.1 s, and settlements 0.6 s.

Now a stalled owner gets a probe, which needs only a read version, and only a failed probe moves its lanes. A fixed 150 ms for the probe failed too, on a machine that was slower still (p99 7.3 s). The probe's timeout therefore starts after the sender has itself made three round trips to the store. With that, a run on a similarly overloaded machine had no failed forward, and p99 was 0.56 s for payments and 0.23 s for settlements (`hot-account`, 3 API and 6 store nodes, 8,000 calls a second for 8 s; one run of each version).

## The limit that remains
A call waits for the running group and then for its own, so a busy lane's p99 is twice the read-to-commit time. Overlapping groups would halve that, but a commit has one read version and cannot depend on an earlier commit that is still in flight. That needs an extension of the store contract. [It was built, and lost](hot-item-commit-time-add.md) to commit-time add.
