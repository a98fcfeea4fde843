# Audit of 0.4.0

A model that had written none of the code listed the [promises](../docs/develop/promises.md), recorded clients on real processes under faults, and checked each record. It then followed the runbook for three regions, and reviewed four commits.

**It found no lost write, no write that applied twice and no wrong data.** It found two faults of the feed, both fixed, and six gaps in the manual.

## Findings

| Finding | Test that failed | Fix |
|---|---|---|
| One API node's wrong clock [ended every feed](bugs/wrong-clock-ends-a-feed.md), although other endpoints were healthy | `TestFeedAvoidsAnEndpointWithAWrongClock` | That response is retried |
| Two delayed requests could [move a webhook's cursor back](bugs/delayed-acquire-fences-a-webhook-feed.md). Found by reading | `TestDelayedAcquireAndSaveDoNotUndoALaterSave` | An acquisition has a revision |
| The runbook's step from one region to three left `LAMINA_JOIN` unchanged. After the first region's loss, a restarted API node served nothing | The walkthrough | The manual |
| A fast API clock dates stream records up to 5 s after their commit. `AT_TIMESTAMP` with such a record's time is refused as in the future, or starts after that record | The runs with wrong clocks | The manual states it. The behaviour is unchanged |
| The manual did not say that `lamina regions` keeps an omitted count, that `restore` records the regions, that one region needs a node for each voter, or that a down node's drain waits for a replacement | The walkthrough | The manual |

Not fixed: that drain printed only `Replicas left: 1` for ten minutes, and the status showed the node as down, not as draining. It ended when a node was added.

## Method

The checker is a program outside this repository. It knows only the protocol, and replays the stream records against a serial model. Each read, decline and returned value must match a state between its call's start and end. It retries, duplicates and delays requests, and loses replies.

| Promise | Check |
|---|---|
| Items, index entries, records and tokens commit together; calls are strictly serializable | Item calls, transactions, PartiQL, and pages of five indexes, during backfills, Time to Live and shard splits |
| A retry applies once and returns its result; a refusal wrote nothing | All three kinds of token, through any node, up to 590 s later and after a cluster restore |
| Contended writes equal a serial execution, and no caller sees a conflict | Adds, edits, checks, puts and deletes on 12 items of each of four tables, and on 64 items with nested maps, two of which have 200 counters |
| `new_value` | Entries that record top-level and nested balances |
| Streams are complete and in order | Consumers under the faults, and a second read |
| The feed has each call whole and once | A file, a webhook that fails 4% of its requests, and a real Kafka broker. Each feed is killed about every 3 s, and half of the kills also cut the power of the file's disk |
| `GetTransactions` | The same for pages with several limits, and for about 50 intervals. `now` and a last page must follow every acknowledged write |
| The export boundary | Each export equals the changes up to its `streamSequenceNumber` |
| A restore has the state of its second | Table restores under the faults, and a cluster restore after each run |
| One wrong clock changes no result | A build whose `time.Now` adds an offset from a file. One store or API node at a time steps by 3 s to 40 h, either way |
| A region can be lost | 1, 1, 1 and 2, 2, 0 with round trips of 12 ms. The leader's region is destroyed and replaced near the end |

Each run had 3 API and 6 store nodes. The faults hit a node, the leader, two nodes, a zone, a region or all nodes: kills, pauses, partitions (one-way too), a tenth of the CPU time, up to 400 ms of added delay, frozen, erased and rolled-back disks, and power loss. A power loss shuts down the node's own ext4 file system without a flush.

The check can fail: in three runs, one of them on eebcdd8c, it detected each of 17 corruptions of the record. They include a lost, repeated or swapped stream record, a stale read, a wrong map entry or `new_value`, a skipped or repeated feed line, and an export's number that is one record late.

## Runs

All ran on four shared cores of a machine with a load average of 25 to 240. *Overload* adds bursts of 400 writers, write limits, transactions on up to 12 hot items, corrupt files and drains.

| Commit | Run | Faults | Attempts | Commits | Reads | Replays | Stream records | Reported |
|---|---|---|---|---|---|---|---|---|
| b3752cbc | 2, 2, 0, before the checks of maps, Kafka and boundaries | 52 | 152,660 | 30,775 | 10,769 | 10,817 | 62,053 | Nothing |
| b3752cbc | One region | 29 | 39,251 | 7,198 | 3,470 | 2,507 | 16,866 | Nothing |
| b3752cbc | Wrong clocks | 66 | 150,798 | 28,964 | 12,480 | 9,916 | 66,598 | Feeds exited; record times |
| b3752cbc | 2, 2, 0, large items | 58 | 140,443 | 23,417 | 8,148 | 7,004 | 54,693 | Checker |
| b3752cbc | 1, 1, 1 | 52 | 107,963 | 16,958 | 6,081 | 5,483 | 59,139 | Checker |
| 92c80ca7 | Wrong clocks, 11 minutes | 252 | 296,620 | 58,702 | 20,882 | 19,180 | 137,295 | Record times |
| 22cf16c2 | Overload | 22 | 72,180 | 11,195 | 5,310 | 3,365 | 36,760 | Checker |
| 22cf16c2 | Overload | 31 | 96,754 | 17,437 | 7,272 | 5,269 | 56,245 | Nothing |
| b3fcd99e | Changing layouts | 35 | 56,216 | 7,680 | 4,363 | 2,916 | 23,654 | Nothing |
| b3fcd99e | 1, 1, 1, large items | 53 | 63,798 | 9,747 | 3,983 | 3,014 | 35,480 | Nothing |
| 001c9dbe | 2, 2, 0, a region and a node at once | 53 | 110,725 | 25,302 | 7,982 | 7,870 | 58,797 | Nothing |
| 001c9dbe | One region, wrong clocks | 51 | 28,289 | 4,327 | 1,928 | 1,221 | 10,635 | Nothing |
| 001c9dbe | 1, 1, 1 | 39 | 48,440 | 4,861 | 1,936 | 1,337 | 18,567 | Nothing |
| 001c9dbe | 2, 2, 0 | 38 | 48,379 | 5,898 | 2,629 | 1,605 | 14,337 | Nothing |
| 001c9dbe | Overload | 13 | 40,592 | 2,549 | 1,264 | 562 | 8,707 | A stall |
| 001c9dbe | Overload | 33 | 158,029 | 36,616 | 10,035 | 12,011 | 117,167 | Nothing |
| 001c9dbe | Overload with almost no CPU time | 5 | 31,768 | 5,621 | 761 | 1,239 | 19,275 | Stalls |
| eebcdd8c | One region, wrong clocks | 48 | 43,157 | 7,566 | 3,717 | 2,376 | 18,026 | Nothing |
| eebcdd8c | 1, 1, 1 | 31 | 58,379 | 10,065 | 3,589 | 3,166 | 36,354 | Nothing |
| eebcdd8c | 2, 2, 0 | 25 | 60,300 | 10,919 | 4,030 | 3,100 | 25,838 | A known outage |
| eebcdd8c | Overload | 22 | 65,977 | 9,193 | 4,063 | 2,483 | 30,195 | Nothing |
| | All 21 | 1,008 | 1,870,718 | 334,990 | 124,692 | 106,441 | 906,681 | |

**The stall.** One run under overload acknowledged no write for 79 s, while the machine's load average was about 240, and then recovered unattended. Its logs were not kept, so the cause is inferred: the nodes and the checker's proxies got too little CPU time. With the same options at a load average of 50 to 110, the longest stall was 2.9 s. In the last run on 001c9dbe, busy loops left all nine nodes about 6% of a core for 60 s. Writes stalled twice for 18 s, and resumed when the loops ended.

**The known outage.** On eebcdd8c, the leader's region was paused 2.6 s after a voter of another region had restarted. That voter had not yet rejoined, perhaps because this run also stalled random connections for up to 7 s. It waited for a cold start, and no write was acknowledged for 10 s, until the region resumed. This is [a known issue](bugs/region-lost-as-another-restarts.md), whose window can thus exceed a second.

In the five runs from b3fcd99e on that destroyed the leader's region, the longest stall in the next 12 s was 0.61 to 1.32 s.

Three reports were faults of the checker, which was corrected:
- Its model let an update with only `REMOVE` create a missing item. DynamoDB and Lamina create none. Only the first of that run's 6,392 reports was traced, and its record was not checked again, so it proves nothing. Later runs with its options passed.
- It required equal numbers from exports of one time. Two differed, with no record between them, which is all that the manual promises. It now compares the records that they select.
- It ran `lamina regions` 2 s after it started the new nodes, 0.7 s before they reached the leader, and was refused. It now waits until the status names them.

With wrong clocks it now seeks 5 s before a record's time, and steps no clock out of the certificates' validity. One node had refused to start with a clock that was a year behind.

These ran with the benchmark's own checks or `lamina-check`, with no violation. The benchmark missed its latency gates in each.

| Commit | Run | Checked |
|---|---|---|
| 15deb27e | Refill: nodes erased under load, with three kills or pauses during and after each refill, in one region and in 2, 2, 0 | 87,749 attempts, and 2.8 million rows on each cluster |
| 15deb27e | `ledger`, `transfers`, `wallets-totals`, `fee-shards-nested`, `fee-shards-edited`, `hot-projected` and `peak` in 1, 1, 1, each with a pause and a kill of the leader's region | 24 s each, at about 540 payments a second, and 1,013 for `peak` |
| b3fcd99e | 48 store nodes, so with relays. The leader's zone was paused, killed and destroyed | 32,807 attempts |

## The runbook

Each machine was a network namespace with the manual's settings, HTTPS and mutual TLS, but no systemd or load balancer. `lamina-check`, a backup, a boto3 shard consumer and `lamina feed --output` ran throughout the first part.

1. On b3752cbc, one region became three, and three nodes were drained. The leader's region was destroyed and rebuilt. Another was destroyed and replaced under a new name. The layout became 2, 2, 0, two regions were destroyed, and a forced recovery followed. The 146,913 attempts had no violation. The backup had one gap, at that recovery, as documented.
2. That backup was restored into a new 2, 2, 0 cluster, which matched the history and replayed 500 retries. The consumer continued from its checkpoints, with no duplicate in 53,012 records. The feed stopped with `ExpiredIteratorException`, and continued as the manual says.
3. On 92c80ca7, a new 2, 2, 0 cluster lost both full regions, and one returned. It needed the documented empty node for a cold start. The other was replaced, and three regions became one. The 10,975 attempts had no violation.

## Reviewed commits

| Commit | Result |
|---|---|
| 689a98bb | The assertions are unchanged. Only the FoundationDB build still runs the large transactions against a real timeout |
| f9347164 | A clean merge of 82f709b2, which only locks a test's mutex for a log line |
| f7a0abf7 | The changed test is as strict: it fails without the revision's condition. The product change had the second finding above |
| b3f8c11f | Both new cases, from 7ba2cc9a, fail if a group takes no memory ticket. The old case does not |

## Not checked

- Separate machines, and real power loss. The file system's shutdown may keep unsynced direct writes.
- Speed, stalls on quiet machines, and fair shares. The machine was too busy, so the manual keeps the stalls of 0.3.0. Overload and write limits were checked only for right answers and retryable errors.
- Clocks that run at different rates, several wrong clocks, `lamina clock reset`, and the expiry of tokens.
- A witness whose log is trimmed, `accept-outdated`, `discard-ranges`, and a second restore.
- A failing Kafka broker, S3, rights, upgrades and FoundationDB.
- The two fixes made during this audit have had no other review.
