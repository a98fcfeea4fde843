# The last checks of 0.4.0

All ran on one machine with 32 cores, at a load average of 10 to 370 from other work. So they show answers, and their times are upper bounds.

| Check | Commit | Result |
|---|---|---|
| `make fdb`, FoundationDB 7.3.77 | 001c9dbe | Passed |
| Six reproductions of earlier bugs on FoundationDB | d855a382, 001c9dbe | All held |
| 101 reproductions of bugs of 0.2.0, on real processes | 001c9dbe; a7711337 for the four longest | 100 held, [eight with a new set-up](#reproductions). One no longer reaches its trigger |
| [Conformance suite](conformance.md) | 0eeee8c3, 001c9dbe, 28fdfc47 | 2,477 passed, as in 0.3.0: 1,763, and 714 of PartiQL |
| [Upgrades](#upgrades) from 0.1.0, 0.2.0 and 0.3.0 | 0eeee8c3, 001c9dbe | No violation |
| [Installation](#installation) | 0e392d8f, 001c9dbe | Passed |

The release's [recorded data](#recorded-data) is from 001c9dbe. 28fdfc47 adds one change of the product, 938b9e1c, to the reservations of a write queue. Nothing later was checked.

## FoundationDB

The server was built from its source with `-O1` and without its simulator's workloads. It ran as four processes with one copy of the data. `fdbbackup` was not run. Three API nodes served these, at d855a382, 001c9dbe and 28fdfc47:

| Load | Result |
|---|---|
| The history check, while the API nodes were killed and replaced, from 0.3.0 to this release | No violation in four runs of 13,000 to 15,000 attempts. Commits stalled for at most 0.3 s |
| The same with the feed and an index of the balances, through three kills of API nodes and three of FoundationDB's processes | No violation in four runs of 20,000 to 26,000 attempts |
| `hot-account`, `ledger` (`new_value`), `wallets-totals`, `fee-shards-nested`, `transfers` and `peak`, for 8 s at `--rate` 400 and 6,000 | No violation |
| `lamina feed` after `peak` | Every payment, whole and in order: about 7,700 in each run at 6,000 |

At 6,000, about 820 payments a second, **two of the 18 runs [collapsed](bugs/exclusive-wallets-collapse.md#foundationdb)**: `wallets-totals` at d855a382 to 226 payments a second with 752 failed calls, and `ledger` at 001c9dbe to 216 with 1,300. Every answer was right. In the second, calls waited up to 3 s in their group, and some plain reads took 0.25 to 0.5 s. Both ran while the machine was busy; the same sequence at a load average of 11 to 37 had no failed attempt. The cause was not established, and these runs, each on a new database, did not reproduce it:

| Run | Payments a second |
|---|---|
| `wallets-totals`, d855a382 alternately with 0.3.0 | 800 and 798, with no failed attempt. 0.3.0 had 425 and 591, with a write p99 of 18 and 7 s |
| `ledger`, d855a382 alternately with 28fdfc47, three times | 804 to 808 in all six |
| `ledger` at 28fdfc47, with FoundationDB paused for 3 s | 555, 1,031 and 823 in successive 10 s, with no failed call and 2,764 dropped |

## Upgrades

`TestUpgradeUnderLoad` follows [the procedure](../docs/operate/upgrades.md#all-nodes-together), in two runs for each release: calls failed for at most 0.5 s, and no write committed for at most 1.4 s.

No test had killed real processes during an upgrade, or continued a running backup across one. `TestUpgradeKeepsWritesAndBackupsThroughCrashes` kills the earlier release under load, and then this one seven times in its first start. It checks the history, and restores a second before and a second after the upgrade. The earlier release also restores a second from before it, which is the way back.

Its first version failed that last step for 0.2.0, with "the backup is damaged". It had chosen the second just after the kill, which `lamina backup verify` of 0.2.0 accepted before it had begun. The changelog already says that only this release restores the last seconds. The test now gives those to this release, and a second from 13 s earlier to the old one.

With more data, a cluster of each release held 900 MB of files when it was killed during `peak`, and a7711337 was killed 4 s after its first start. No call failed, the benchmark found no violation in about 323,000 payments, and `lamina verify` no mismatch in 2.4 million rows. The status then warned of an audit gap, as it does after any kill of an API node; the procedure now says so.

The directories of `lamina dev` and `lamina cluster` were killed and upgraded too, from each release, with and without backups. Tokens replayed, iterators continued, the feed had the earlier records, and on-demand backups and earlier times restored.

## Recorded data

The existing scenario writes few of the formats that are new in 0.4.0. So a new data set, `ledger`, has a cluster in three regions, adds on map entries, group commits with `new_value`, and feed cursors. Three planted changes tested it:

| Change | Fails |
|---|---|
| Two kinds of correction swapped | `rows`, `cluster` and `ledger` of 0.4.0 |
| The first ordinal of a group's later calls doubled | Only `ledger` |
| Two fields of a feed cursor swapped | Only `ledger` |

No data set has the cursors that the Kafka and webhook sinks store.

## Reproductions

The set-ups that needed a change, beside `lamina backup init` for every backup directory:

| Reproduction | Why | Change |
|---|---|---|
| A clock that is 40 days ahead for 4 s | The cluster time no longer goes back | Run `lamina clock reset` |
| An export through two outages | [Its server looked stalled](bugs/two-short-outages.md) | Send `102 Processing` |
| Expiry in a full backup location | The old files expired before the volume was filled | Fill it before they expire |
| A consumer with a backlog beside Scans | The shard now splits by bytes | Follow a child shard |
| A delayed PartiQL attempt | A connection that waits 1 s to be accepted is closed | Connect before the pause |
| Three behind HAProxy | Health checks use the admin port | Replace that address too |

**One proves little.** It reads a slowly written shard once 75% of competing Scans are throttled. It held at 0eeee8c3 and a7711337, and its set-up timed out at 001c9dbe and 28fdfc47. Its counters then showed that on four cores both a7711337 and 28fdfc47 throttle at most about half of the Scans of its 2,000 clients. It had passed its threshold only through a race in resetting those counters. At that lower load the consumer was never refused. `TestCongestedNodeRefusesNoConsumerThatHasFallenBehind` still tests the fix.

## Installation

The README's payment ran against `go run ./cmd/lamina dev` in a fresh clone, and against the last three binaries below. Each charged once, and had the payment in both indexes and the stream.

| Built | `lamina version` |
|---|---|
| In a clone with no tag | `v0.4.0+TIME-COMMIT` |
| By `go install MODULE/cmd/lamina@COMMIT`, from a local git URL | The same |
| From a source archive | `v0.4.0+source` |
| By `deploy/build-release`, for Linux on amd64 | `v0.4.0` |

The first three had printed `v0.0.0-TIME-COMMIT` or `(devel)`, so an operator could not tell the release, as the upgrade procedure requires.

## Cited commits

Every commit that the README, the changelog and `docs/` cite is in the history. Entries of the journal from before 0.4.0 have about 50 citations of development commits that it lacks.
