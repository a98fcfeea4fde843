# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Its figures are from the commit of its time; [Performance](../docs/performance.md) has the current ones, and [0.1.0/](0.1.0/) and [0.3.0/](0.3.0/) those releases' raw measurements. Some older entries cite development commits that the history lacks.

Each file in [bugs/](bugs/) records one bug: who found it, how it showed, its cause, its fix and its test. The README lists the [open ones](../README.md#known-issues).

## Tables and keys

| Entry | State |
|---|---|
| [Key layout](key-layout.md) | Current |
| [Representation of values](value-representation.md) | Current |
| [Large items](large-items.md) | Current |
| [Index buckets](index-buckets.md) | Current |
| [Background work](background-work.md) | Current |
| [Import](import.md) | Its writes are replaced by [sorted loads](bulk-loading.md) |
| [Sorting a load, so that it can be ingested](bulk-loading.md) | Current |
| [PartiQL as a front end](partiql.md) | Current |
| [How closely to follow DynamoDB](conformance.md) | Current |
| [Expression cache](expression-cache.md) | Current |
| [Bounding the cost of a small request](expression-cost.md) | Current |

## Writes and tokens

| Entry | State |
|---|---|
| [Token design](token-design.md) | Current |
| [The write path's state machine, and the store's capabilities](write-path-states.md) | Current |
| [One exit for errors, and the tokens of PartiQL](error-exit.md) | Current |
| [Hot items: group commit](hot-item-group-commit.md) | Current, except that [groups now overlap](hot-items-in-ordinary-schemas.md) |
| [Hot items: commit-time add beside group commit](hot-item-commit-time-add.md) | Current, and [extended](hot-items-in-ordinary-schemas.md) |
| [Contended items: merged queues and reservations](contended-items.md) | Current; it replaces the routing of the other entries on hot items |
| [Conflicts by attribute path](attribute-conflicts.md) | Current |
| [Running balances](running-balances.md) | Current |
| [The pipeline of a busy queue](queue-pipeline.md) | Current |
| [Hot items: starvation among lanes that share items](hot-item-starvation.md) | Current |
| [Hot items in ordinary schemas](hot-items-in-ordinary-schemas.md) | Current |

## Streams

| Entry | State |
|---|---|
| [Stream sequencing](stream-sequencing.md) | Current |
| [Splitting stream shards](stream-shard-splits.md) | Current |
| [Stream consumers at the peak](stream-consumers.md) | Current |
| [Where an export ends in its stream](export-boundary.md) | Current |
| [Stream records in their own files](stream-files.md) | Current |
| [The transaction feed](transaction-feed.md) | Current |
| [The feed's sinks](feed-sinks.md) | Current |

## API nodes

| Entry | State |
|---|---|
| [The HTTP server](http-server.md) | Current |
| [The event loop](event-loop.md) | Current |
| [JSON tokenizer](json-tokenizer.md) | Current |
| [Round trips and CPU of the API node](api-cost.md) | Current, except that pooled attempts and lazy deadlines were removed |
| [Overload of the API nodes' CPU](overload.md) | Current for small calls; [admission control](admission-control.md) covers the others |
| [Admission control by cost](admission-control.md) | Its pacer is replaced by fair queueing |
| [Fair queueing](fair-queueing.md) | Current |
| [Scheduling the event loops](loop-scheduling.md) | Current |
| [What ends the gates on 8 cores](latency-gates.md) | Current |
| [The gates on 8 cores, and the comparison for 0.4.0](gates-0.4.0.md) | Current |
| [Self-clocked messages](self-clocked-messages.md) | Current |
| [The Go runtime's monitor thread](runtime-monitor.md) | Current |
| [The CPU time of an API call](api-call-cost.md) | Current |
| [The phases of a call](call-phases.md) | Current |
| [One heartbeat for the API nodes](api-heartbeat.md) | Current |

## Ordering commits

| Entry | State |
|---|---|
| [The design of the built-in store](store-design.md) | Current |
| [The conflict table](conflict-table.md) | Current |
| [The leader's threads](leader-threads.md) | Current |
| [One cluster time](cluster-time.md) | Current |
| [Incarnations: recording where commits were undone](incarnation.md) | Current |
| [The sequencer's Raft loop](sequencer-loop.md) | It now runs on the [event loop](store-loop.md) |
| [When a restarted sequencer may vote](sequencer-restart.md) | Current |
| [A copy of a cluster](cluster-copies.md) | Current |
| [Identifying disks and processes](node-identity.md) | Current |
| [The store node on the event loop](store-loop.md) | Current |
| [The latency of a commit on separate machines](commit-latency.md) | Current |
| [One policy chooses the leader](leader-choice.md) | Current |
| [The order tree, proxies and relayed pushes](relays.md) | Current |
| [A log node's threads](log-node-threads.md) | Current |
| [Surviving the loss of a region](regions.md) | Current |
| [One wide-area round trip for a write](one-round-trip.md) | Current |
| [Replicas per region, and changing the regions](replicas-per-region.md) | Current |

## Storage and repair

| Entry | State |
|---|---|
| [The CPU cost of storage](pebble-tuning.md) | Partly replaced by [ingestion](storage-cost.md) and [rarer flushes](write-amplification.md) |
| [A write buffer before Pebble's memtable](write-buffer.md) | Replaced by [ingestion](storage-cost.md) |
| [The cost and pauses of a storage node](storage-cost.md) | Partly replaced by [stream files](stream-files.md), [rarer flushes](write-amplification.md) and [cold reads](cold-reads.md) |
| [Scans over the deleted head of a queue](queue-tombstones.md) | Current |
| [Reads of data that is not in memory](cold-reads.md) | Partly replaced by resident reads |
| [Reads from resident table metadata](resident-reads.md) | Current |
| [Deferring cold reads](deferred-reads.md) | Current |
| [Disk writes of a large node](write-amplification.md) | Current |
| [Moving ranges, balancing and admission](range-moves.md) | Its copying is replaced by [table files](range-copies.md), and its rebuild delay by [handoff logs](absent-nodes.md) |
| [Copying ranges as table files, and repairing damage](range-copies.md) | Its repair is [replaced](damage-repair.md), and stored tables are now [shipped](shipped-tables.md) |
| [Many ranges, and which commits to shed](range-count.md) | Current |
| [Absent nodes: handoff logs, and when to rebuild](absent-nodes.md) | Handoff logs are replaced by [catch-up](catch-up.md) |
| [Runs with large data](data-size.md) | Current |
| [Catch-up without a collapse](catch-up.md) | Current |
| [Failed reads, repair, and the comparison of replicas](damage-repair.md) | Current |
| [Ingesting files through the commit log](ingestion.md) | Current |
| [Copying ranges by shipping stored tables](shipped-tables.md) | Current |
| [Pacing compactions](compaction-pacing.md) | Current |
| [A storage node's read loops](read-loops.md) | Current |
| [The store's CPU time for each payment](store-cpu.md) | Current |
| [What limited a refill](refill-rate.md) | Current |
| [Spreading a new table](spreading.md) | Current |
| [Slow storage and log nodes](slow-nodes.md) | Current |

## Operating it

| Entry | State |
|---|---|
| [Operations](operations.md) | Current |
| [Cluster status](cluster-status.md) | Current |
| [Format stability and upgrades](format-stability.md) | Current |
| [The FoundationDB adapter](foundationdb-adapter.md) | Current |
| [Continuous backup and restore](backup.md) | Current |
| [What a backup can restore](backup-audit.md) | Current |
| [Merging the backup's log](backup-log-merges.md) | Current |
| [The time of a cluster restore](restore-time.md) | Current |

## Speed

| Entry | State |
|---|---|
| [Where the time goes at full size](where-the-time-goes.md) | Current |
| [Where the time went in 0.3.0](where-the-time-goes-0.3.0.md) | Of 0.3.0 |
| [The benchmark generator](benchmark-generator.md) | Current |
| [Latency and CPU on one machine](one-machine-speed.md) | Of 0.1.0 |
| [Timing every operation](operation-breadth.md) | Of 0.1.0 |
| [Latency on a slow network](network-latency.md) | Of 0.1.0 |
| [Reaching full size](many-machines.md) | Of 0.1.0 |
| [What saturates a full cluster of 4-core machines](saturation-on-four-cores.md) | Of 0.1.0; its wait for spread ranges was removed |
| [The cost of 0.3.0](cost-0.3.0.md) | Current |
| [The cost of the later fixes](cost-of-fixes.md) | Current |
| [Two overloads of new tables at full size](full-size-0.3.0.md) | Of 0.3.0; see [spreading](spreading.md) |
| [The built-in store against FoundationDB](foundationdb-comparison.md) | Current |

## Checking it

| Entry | State |
|---|---|
| [Checking histories](history-checker.md) | Current |
| [Simulating the whole system](simulation.md) | Current |
| [The time of CI](ci-time.md) | Current |
| [The direction of imports](package-layers.md) | Current |
| [Invariants, their guards and their tests](invariant-guards.md) | Current |
| [Audit of the finished code](audit.md) | Of 0.1.0 |
| [Audit of 0.2.0](audit-0.2.0.md) | Of 0.2.0 |
| [Audit of 0.3.0](audit-0.3.0.md) | Of 0.3.0 |
| [The last checks of 0.3.0](checks-of-0.3.0.md) | Of 0.3.0 |
| [Audit of 0.4.0](audit-0.4.0.md) | Of 4d9320b |
| [The last checks of 0.4.0](checks-of-0.4.0.md) | Of 4d9320b |
| [The bug round before 0.4.0](bug-round-0.4.0.md) | Current |
| [100 minutes under faults](long-run.md) | Of commits 86b6c45 and 1cb7bf2 |
| [100 nodes on one machine](hundred-nodes-on-one-machine.md) | Of commit 1cb7bf2 |
