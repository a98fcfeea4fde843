# The bug round before 0.4.0

Models fixed the bugs that other models had found in b3752cb. Each group of fixes then went to a model that had not written it, to break it on real processes and to check the changed tests. [bugs/](bugs/) has each bug, and the README the [open ones](../README.md#known-issues).

## Cost, and the collapse

b3752cb and 9ba4789b ran alternately, three times each, alone on 32 cores, with the later generator. No answer was wrong.

```sh
test/measure/cost SERVER ./lamina https 3 6 --accounts 1000000 --rate 60000 --warmup 8s --duration 10s
test/measure/cost SERVER ./lamina http 8 6 --workload wallets-indexed --accounts 90000 --settle-delay 10m \
  --max-in-flight 20000 --schedule 140000:4s,140000:6s,30000:4s,30000:4s
```

| | b3752cb | 9ba4789b |
|---|---|---|
| `peak`: payments per server CPU-second | 677, 872, 889 | 879, 865, 844 |
| Its write p99, in ms | 21.0, 12.5, 11.3 | 12.3, 11.8, 12.0 |
| `wallets-indexed`, 19,000 payments a second offered: committed in the second step | 658, 756, 693 | 11,142, 12,149, 12,044 |
| Failed calls in that step | 19,246, 18,593, 21,977 | 42,179, 39,193, 40,334 |
| 4,090 offered: committed in the last step | 858, 706, 1,188 | 4,072, 4,033, 4,029 |
| Its write p99, in ms | 7,471, 8,258, 6,029 | 28, 24, 23 |

The medians of `peak` differ by 1%, which is inside the noise. The overloaded queue misses its target of 15,000; what limits it has not been profiled. Nothing ran on separate machines or on FoundationDB, whose adapter was not compiled after these changes.

## What the second readers found

Every group of fixes had a regression or a gap, and most took under ten minutes to find. The fixes of the [drain](bugs/absent-zone-blocks-drains.md), the [table's queue](bugs/table-queue-throttles-unrelated-payments.md), the three voter regressions, the diverged recovery, the cross-signature and the two Kafka settings have had no second reader. Nor has anyone tried to break the size estimate, the ticket's reuse, the merged add's limit, the killed owner of a large item, the stalled compaction or the starts by time.

Four tests had been weakened, and were restored: the clock property test's requirement of a compared second, the exact error of an on-demand restore, the default guard in simulated moves, and the test that a rare item is not assigned. Seed 2 of the clock property test has only disputed seconds, so it is exempt from that requirement.

With a two-hour outage before its steps, seed 1 of that test refuses the last second of a skip that ends an offset. By reading, the refusal is right, because writes of later real seconds have earlier cluster times. The test's list of disputed seconds lacks that case.

CI now runs the overload tests after its other stages. Their limits are unchanged, but they no longer share the cores.

## Tests that fail by chance

After the [three](bugs/size-estimate-races-with-compactions.md) [known](bugs/benchmark-draws-depend-on-scheduling.md) [causes](bugs/ticket-reused-under-derived-context.md) were fixed, pauses of 5.5 s showed three more tests that depended on real time. They now use simulated time. Then about 25,000 runs on a saturated machine failed none: a median of 48 for each new or changed test, 100 for each expected failure, and 30 for each slow simulated test. 146 tests had fewer than ten runs, and the full fault set was not repeated. One of those, `TestFailedOrderRelayCostsOneHedge`, then failed in half of its runs. It took every packet of a follower for an order record, and a voter's probe had grown to two packets. It now counts only the connection that the node opens, under the same limit. A second model confirmed that it counts as many packets as before that change, and catches direct records.

## Untried leads

| Part | Lead |
|---|---|
| Writes | A forwarded call in doubt ends as `OutcomeUnknown` when the store is overloaded, while a local one retries. Above 16,384 concurrent forwards, the RPC fails and suspends the owner. The table's queue puts twelve merchants with shared payers on one API node, which may cap a large cluster. An empty `Idempotency-Key` is ignored. `ItemCount` may be inexact below 25,000 items |
| Restores | `lamina lookup` says `TABLE_REPLACED` for a kept write in the first seconds of a restore. A retry may apply twice after a later on-demand backup is restored into a restored cluster. CreateBackup during a move of the location can fail for good. After a clock reset, a deleted table once listed times whose restore failed |
| Recovery | A plain recovery soon after one with diverged storage may lose the latter's mark as a reversion. An outdated descriptor may bring back a dropped index or Time to Live setting. The recount of buckets skips values beyond its limit, and does not cover an earlier release's `accept-outdated`. Once, `verify` let two empty nodes outvote the survivor of a recovery |
| Positions | After a rollback and then a recovery, the feed's error may name the abandoned position. With 256 listed restarts, a failover may refuse a very old cursor. After a restore, an idle reader's number beyond the last log file is refused |
| Store | A voter's zone is stale after a cold start. Order records that are held for a reader have no disk limit. A slow region with most nodes may keep the leader. A drain beside a slow voter may swap voters repeatedly. A node that drains can still move a range into one zone |
| Connections | A name with many distant addresses gets too little time for each. Slow name servers outlast both guards against copies. An empty node can join another cluster whose leader still probes its address |
| Feed | `--cursor-file` with an appended file can continue a torn line. `--replace-cursor` with an earlier `--from` repeats Kafka messages. The Kinesis adapter skips trimmed records by default, which the manual does not say |
| Manual | `docs/` has grown by about 800 words, apart from the list of known issues that moved to the README |
| Status | A region that is cut off calls the two serving ones down. The advice to add API nodes in a second region also appears while those are only unready |
