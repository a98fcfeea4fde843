# Audit of the finished code

Fault tests find only what their faults reach. So the request path, the store, the maintenance jobs and the FoundationDB adapter were read once more, with the source of fasthttp 1.80 and Pebble 2.1.7 open for the calls whose failure behaviour matters. The use of the Raft library was reviewed from our side of the calls only. The benchmark, the history checker, the expression parser and schema validation were not read line by line.

## Library assumptions that did not hold

Each test failed before its fix.

| Assumption | Actual behaviour | Fix | Test |
|---|---|---|---|
| `fasthttp.AppendGzipBytesLevel` returns the compressed input | It queues the work, and beyond 2,048 calls per core returns no output and no error. 3,483 of 8,192 concurrent responses on two cores had status 200, a valid checksum and no body. The Go SDK reports a deserialization error for that, so a committed write would look failed | A pool of gzip writers | `TestConcurrentCompressedResponsesAreComplete` |
| fasthttp answers only requests | It writes a 408 on a new connection that stays silent for the read timeout. A client with a connection pool reads it as the answer to its first request. A fault run had seen such answers | Close without a response | `TestUnusedConnectionIsClosedWithoutAResponse` |
| `tls.Conn.Close` returns at once | It writes an alert with a 5 s deadline. With a full send buffer, the connection's calls failed 5 s late | Close the TCP socket | `TestCloseDoesNotWaitForATLSPeerThatHasStoppedReading` |
| A flush fails only with a full disk or an I/O error | On any other error, such as a read-only file system, Pebble retries with no delay, and we logged every attempt | 250 ms after a failed file creation | `TestFailedFlushesAreRetriedAfterADelay` |

## Other defects

- The HTTP layer recovers a panic, but one inside a group left its lane without a leader, so the hot item stayed unwritable on that node. The group's calls now end as unknown outcomes. No input that causes such a panic is known.
- A mutation's add number was written as a byte and read as a varint. They differ from 128, which the store's contract allows and 100 actions do not reach.
- Chunk compression had made the items of `TestUnprocessedRequestsCanBeResent` too small to exceed a transaction. It now writes random data of the same length, with the same assertions.

## Fast paths

Reading found no wrong answer in them, and missed one. A simulation under the race detector later showed that Pebble, with its invariant checks on, drops a range tombstone that starts at the empty key. Storage no longer writes one. These are the conditions that were checked.

| Path | Why it holds |
|---|---|
| Write buffer | A view is an offset into append-only chunks. A drain writes range clears before rows, in one batch with the applied version |
| Recent-writes index | An eviction replaces only a set's oldest slot, so any slot bounds a missing key's last write. The iterator over flushed data is opened before the lookup, and Pebble closes the flush channel last. Copied pages count as newer than the applied version, and a lost range as a range clear |
| Batch compression | The checksum covers the compressed bytes, the decoded length is bounded, and sending copies a pooled buffer |
| Chunk skipping | The placeholder's empty name is refused in items, expression names and legacy parameters. The placeholder is too large for a head or an index entry. Index keys, projected attributes and the TTL attribute force a load |
| Commit-time add | Corrections are in the replicated order record, and storage writes whole values, so a replay or a copy repeats them exactly. A new leader aborts earlier reads. Calls whose recorded result could depend on a counter are not adds |

To learn whether the simulation would notice a defect in adds, storage was changed to drop their corrections. Each row ran the same 30 seeds, from 900000.

| Corrections dropped | Failed seeds |
|---|---|
| Never | 0 |
| With more than 100 order records pending, as in a replay | 18 |
| While the node copies a range | 2 |

So adds during a range move are covered, but only by runs of many seeds.

`TestReplacingAnyMemberCausesNoServerError` sends 3,237 requests, each with one member replaced by a null, an empty value, another type or an extreme number. None caused a panic or a server error.

The table leak test had gained the stream-retention key as a permanent row. The exemption is one exact 10-byte key, so any other leaked row, or a second retention row, still failed the test. It now also requires that row to exist.

## Promises

[The guarantees](../docs/guide/guarantees.md) list each promise with its tests, and those with none. Writing that list found:

- Five voters alone do not tolerate two lost disks. With fewer than five log nodes a batch may have two copies. With five voters and exactly four log nodes, `lamina status` nevertheless computed a tolerance of 2; it now reports 1. This was found by reading; the default roles cannot reach it.
- The README said that a retry never charges twice, which needs the same token within ten minutes. The testing page said that every fault test ends with `lamina verify`; three do not.

Two changed tests were checked by removing guards.

| Change | Result |
|---|---|
| `runCluster` writes its key after the roles have started | No assertion changed. The old and new versions both fail without the check for files and without `isInitialized`, and both pass without the check for a range map. The old one could erase both copies of a two-copy batch, which three nodes do not tolerate; `TestLostBatchIsSkippedOnlyIfTheRecoveryAcceptsIt` now does that on purpose |
| The store suite's lowest key is `\x00` | The contract now excludes the empty key. The suite fails if the empty key is accepted, and if `\x00` is refused. But the store and storage tests pass without the range tombstone workaround, even with `-tags invariants`, so no directed test covers it |

## Fault runs

The full set of fault tests ran once at 432bfe3 and once at 1c50185, and passed both times with no test skipped. A paused API node stalled commits for 78 ms in the first run and for 319 ms, above the 250 ms target, in the second, which shared a busy machine.

The release archive of 1c50185 then ran on nine separate machines. [The stall report](0.1.0/stalls.md) has the load, the faults and each stall.

| Run | Attempts | Commits | Result |
|---|---|---|---|
| 240 s, with eleven faults | 290,788 | 104,413 | All ten checks passed. Error codes were checked, but not the deadline |
| 24 s, with the leader's power loss, which the first run lacked | 33,879 | 12,645 | All ten passed, with a deadline of 6.5 s |

- Beside the first run, `token-only` committed 63,737 payments and `hot-account` 63,222, with no violation. `lamina verify` found no problem after either run.
- The fast paths ran. Before the final power loss the API nodes counted 190,157 adds, 41,870 forwards and 28,619 groups of 97,016 calls, although two of them had restarted.
- Leader failures stalled commits for 414 to 460 ms, and no fault of the store nodes alone failed an attempt. The term changed only when the leader failed.
- When a zone returned with empty disks, one write took 290 ms, above the 250 ms target. Contended writes took up to 247 ms with no fault.
- 6 s after a one-way partition of 7 s had ended, placement removed the replicas of both affected nodes and rebuilt them, although the rebuild delay is 2 minutes. No call failed, but the cluster tolerated one failure instead of two for about 9 s. The likely cause, not reproduced, is a report from the start of the partition that TCP retransmitted 13 s later. `observeReport` accepted reports in any order, and `isLost` then found an applied version below the trim version. Reports now carry a sequence number.
- Nine attempts took over 5.5 s. Each was in flight on an API machine that lost power, and ended with a connection reset, after up to 15 s.
- Both benchmarks failed their latency and refusal gates, since their measured time includes the 5 s outage. Each had about 112,000 attempts refused in the 2 s after it, while its backlog drained.

An earlier run at cca0188, of 140 s and 156,351 attempts, also passed all ten checks, with leader stalls of 408 to 427 ms.

Seed 201391, one of 4,000 run at 1c50185, answered a call after 5.19 s against a limit of 5.1 s. A call cannot leave a running group, and the group ran under its leader's later deadline. The first fix used the earliest deadline of all members. `TestTimeoutOnTheOwnerDoesNotSplitTheLane` then failed: after a stall, some forwarded call is always about to expire, so no attempt had time to finish. Only local members bound a group now.

After that last fix, 05d002d passed the full set of fault tests, 10,020 simulation seeds from 200000, and all ten checks on separate machines: 167,290 attempts under power loss of the leader and of all nodes, a wiped zone, a paused zone, a one-way partition, a killed API node, a clock jump and a slow disk. Only the wiped nodes were rebuilt.

## Maintenance

- `deadcode` found no unreachable function, and no flag or environment variable is left from an experiment.
- Four sleep functions, two flag-ranking loops, two invalid-parameter constructors, the placement defaults and the process tests' log assertions now have one copy each.
- The Raft output handling and the chunk loading have their own files.
- The package map listed `catalog` above packages that import it.

## Left as it is

- Storage's `rankPeer` is a priority list with failure ages. The shared flag ranking would change its order among down nodes.
- The examples keep their own sleep function, so that they can be copied. The benchmark and the history checker each compare sequence numbers themselves.
- Order records hold the counter offsets and constants of adds, and range boundaries hold item keys. Sequencer disks therefore need the same protection as storage disks.
- The sequencer keeps order records in memory until every replica has flushed them, so its memory grows with the write rate while a storage node is down, for up to the rebuild delay. This was not measured at peak.
- Some validation errors quote the request's own values, as DynamoDB's do. They go only to the caller and are not logged.
