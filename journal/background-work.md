# Background work

## Problem

API nodes are stateless and can die at any time, and there may be 1 or 400 of them. Backfills and expiry grow with the data and must spread over the nodes; an idle cluster should do almost nothing. Alternatives below were assessed by arithmetic and not built.

## Jobs

A permanent lease per table and task would cost renewals in proportion to the table count. A single leader would bound expiry by one node. So there is one permanent lease, for a coordinator, and it or a schema call creates short-lived jobs only when there is work. An idle node makes one range read a second. `TestIdleNodesCommitOnlyForTheCoordinator` holds 400 idle nodes to 35 commits a minute in total.

The cursor is saved once a second, not with each batch. Batches are idempotent, so a crash repeats about that much work, and batches never conflict with renewals.

Backups and imports first got a second runner with the same leases. The two are now one pool. Giving maintenance that pool's 4 s leases doubled an idle cluster's commits, to 63 a minute, so the duration stayed a parameter.

A job whose input exhausted a node's memory was taken over by each other node in turn. Counting claims would also fail a job after rolling restarts, and counting expired leases would after an outage of the store. So a living node releases even a lease that it has lost, and only claims that are never released count as crashes.

## Backfill and hot items

A batch must conflict on the items it copies, or it can write the entry of a value that is already overwritten. With plain retries, an item updated 500 times a second aborts it indefinitely. Writers set the entry unconditionally during a backfill, so the batch may skip an item that was written.

The obvious signal, the keys named by the conflict error, is wrong: a reservation, or a FoundationDB transaction that itself aborted, reports a conflict with no committed write, and the entry would be lost. The batch instead compares each item's stored bytes between attempts.

| Guard removed | Test that fails |
|---|---|
| Skipping changed items | `TestBackfillCompletesWhileOneItemIsUpdated500TimesASecond` |
| Items in the read set | `TestIndexesMatchTableAfterBackfillUnderTrafficAndFaults` |
| Descriptor in the read set | `TestDroppingAnIndexDuringItsBackfillLeavesNoKeys` |

One run on 3 API and 6 store nodes, under `peak` at 3,000 calls a second, indexed the constantly changing `balance` of 200,000 accounts in 9 s. The machine's load average was about 200 on 32 cores, so this is a lower bound on speed.

## Time to live

Scanning 4 TB once an hour is 1.1 GB a second whether or not anything expires. An internal index by expiry time costs one small key per item, and makes the sweep proportional to the expired items. Expiry times rise with the clock, so the index has 16 buckets to avoid one hot tail. Enabling it reuses the backfill.

## Item counts

| Option | Cost |
|---|---|
| Counter per table | The contention in [stream-sequencing.md](stream-sequencing.md) |
| A blind delta key per write | One more key on every write, and a task to sum them |
| Full scan every six hours | 185 MB a second at 4 TB |
| Sample whole partitions at 64 points of the hash space | Nothing per write; about 50 kB a second per table at most |

We chose the sample. It is exact for small tables, and within 3% in a test with 60,000 single-item partitions. It was poor when a few partitions held most items, so it now [samples by stored bytes](bugs/item-count-misses-large-partition.md). The protocol allows these figures to lag by hours, so that did not justify a cost on every payment.

## Finding leaked chunks under live traffic

A chunk's key has only a hash of its item's key, and no snapshot lasts long enough to scan a table. A chunk only moves forward: in use, queued, deleted. The verifier lists chunks, then scans items, then the queue, and then reads again what it found in neither, so a chunk that moves is met in a later step. Without the last step, `TestVerifyReportsNoFalseProblemUnderLiveTraffic` fails. Memory is bounded by checking about two million chunks per pass, at the price of one scan of the item heads for each pass.
