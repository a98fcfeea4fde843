# Stream sequencing

## Problem

A stream record needs a sequence number that rises in commit order within its shard, and it must commit with its item. The peak is 225,000 records a second. If numbers are drawn before the commit, a consumer can pass a number whose record commits later, and never see it.

## Counter against versionstamp

Commit `5d5a2f7` holds both designs: `LAMINA_EXPERIMENT=1 go test ./internal/table/stream -run Sequencing -count 3 -v`. 128 closed-loop writers append 100-byte records for 3 s to the built-in store: three nodes, simulated time, 1 ms of delay per hop. CPU and disk take no simulated time, so this measures contention and round trips only. The ranges cover three runs.

| Design | Shards | Commits a second | Attempts per commit | p50 | p99 |
|---|---|---|---|---|---|
| Counter per shard | 1 | 63 to 64 | 129 to 132 | 1.5 s | 2.0 to 2.1 s |
| Counter per shard | 4 | 245 to 253 | 33 to 34 | 444 to 507 ms | 652 to 737 ms |
| Counter per shard | 256 | 6,276 to 6,380 | 1.3 | 15.7 ms | 73 to 74 ms |
| Versionstamp | 1, 4 or 256 | 11,229 to 11,353 | 1 | 11.1 ms | 12 to 13 ms |

A counter allows one commit per read-to-commit time, 15.7 ms here. The peak would need about 3,600 saturated shards, and a hot account would be held to 64 writes a second. The versionstamp figure is only 128 writers divided by the latency; it is not a limit of the design. We chose the versionstamp.

## Where a shard ends

The first plan keyed records by shard number and kept shard ends and the trim point in metadata. It was dropped before it was built, for three reasons:

- Each rollover would move every tail to a new key range, which the store would have to split and place again.
- Each rollover would change the table descriptor, and so abort the writes in flight.
- Each `GetRecords` would need metadata at the same version as the records.

Records are instead keyed by the shard's lowest hash, so a shard and its first child share a key range. An end marker in that range separates them, and a trim marker replaces the last trimmed row. `GetRecords` is one range read, and writers do not notice a rollover.

Sharing the range has one hazard. A `TRIM_HORIZON` iterator skips the trim marker; if the shard's end marker was trimmed too, it would continue into the child's records. That path therefore checks that the shard still exists. `TestIteratorOfTrimmedShardDoesNotEnterItsChild` fails without the check.

## Record cost

With both images, a status change of a 636-byte payment is a 656-byte value, against 1,272 bytes for two copies. Encoding took 1.2 to 1.6 µs and one allocation. Decoding a page took 2.7 to 4.5 µs and two allocations per record, about one core at the peak, without the store read and JSON (`go test ./internal/table/stream -bench .`, two runs on a heavily oversubscribed 32-core machine).
