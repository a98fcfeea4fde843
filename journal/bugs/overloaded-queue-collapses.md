# An overloaded write queue aborted its own work

**Found** by a model testing contention. Payments between accounts with an index on a changed attribute fell to a tenth once the load passed what one queue commits, and stayed there at a fifth of that load. A 3 s pause of the store started the same at a light load, and up to 17% of three-account payments timed out at moderate contention. [Earlier](queue-with-a-backlog-keeps-aborting.md) [fixes](exclusive-wallets-collapse.md), made in simulation, cured most of the last two cases but not the first.

## Causes and fixes

One outside write of a rarely used account aborts a group and up to 11 successors. Retries then keep the queue full.

| Cause | Fix | Test |
|---|---|---|
| Queues that share only rare items never merge | A queue that loses on one assigns the *table*, and only calls that lose follow. This replaces weak assignments | `TestOnlyCallsThatLoseOnARareItemFollowTheTableAssignment`, `TestQueuesThatShareOnlyRareItemsBecomeOne` |
| A call that was blocked often ran without its key, and aborted its group | It waits. After 100 ms the queue keeps one reservation id for it, while other groups go on | `TestBlockedCallKeepsItsReservationIDAndDelaysNoOtherCall` |
| Reservations expired before a slow commit | Each new request renews its series. A slow network lengthens them, up to 1 s | `TestDurationOfAReservationInAdvance` |
| A group that sent no commit left a gap in the ids, and the reservations before it were not ended | A commit ends all earlier ids of its series | `TestCommitEndsEarlierReservationsAcrossASkippedID` |
| The owner decoded every call that it refused | It refuses first, and the sender then refuses for 10 ms. Calls in doubt keep their higher limit | `TestFullQueueRefusesWithoutDecodingAndIsNotAskedAgainAtOnce` |
| A small queue's fast call shortened the probe's timeout, so a busy owner was suspended | The slowest recent call sets it | `TestFastCallOfAnotherQueueDoesNotShortenTheProbeTimeout` |
| A second owner kept its backlog | It returns calls that keep losing | `TestLosingCallReturnsToAnOwnerWhoseSuspensionHasEnded` |

## Measurements

`4d9320b5` and `7abe0adb` ran alternately, with 3 store nodes and the generator on 8 cores of a busy machine. The fixed build is bound by that CPU time, so these runs do not show a queue's capacity. No answer was wrong.

`lamina bench --workload wallets-indexed --accounts 90000 --settle-delay 10m --max-in-flight 20000 --schedule 140000:4s,140000:6s,15000:5s,15000:4s` offers 19,000 and then 2,045 payments a second. The table has the second and the last step.

| | Before | After |
|---|---|---|
| 8 API nodes, payments a second in overload | 1,301; 1,287; 573 | 4,219; 4,470; 4,430 |
| At the end, with any backlog | 435; 897; 232 | 2,036; 3,398; 2,068 |
| Write p99 at the end, in seconds | 11; 7.9; 11 | 0.16; 1.9; 0.14 |
| Suspensions | 28; 13; 73 | 0; 0; 5 |
| 3 API nodes, in overload | 3,178; 5,325; 4,426 | 6,471; 5,667; 6,121 |
| Write p99 at the end | 1.8; 0.25; 0.06 | 0.03; 0.04; 0.05 |
| 3,000 clients credit 3 of 6,000 indexed accounts for 12 s: commits | 53,481; 44,424; 42,536 | 161,196; 157,591; 146,333 |
| Timeouts | 0; 76; 123 | 0; 0; 0 |
| Their p99 | 2.6; 3.7; 4.1 | 0.46; 0.55; 0.51 |
| 400 calls a second on 20 accounts, store paused for 3 s: timeouts in the third round of one run | 284 | 0 |
| `peak`, closed loop | 4,162; 3,805; 7,152 | 4,482; 8,089; 6,033 |
| `fee-shards-edited`, closed loop | 4,474; 4,156; 5,725 | 4,225; 5,477; 6,712 |

The noise of the last two rows would hide a loss of a third. `peak` ran no group.

**Each change by itself.** One run each, of a draft without the fix of the gap. The other changes were not measured alone.

| | 8 API nodes, the two steps of overload | Commits on 6,000 accounts |
|---|---|---|
| All changes | 3,674; 5,291 | 195,739 |
| No table assignment | 412; 544 | 125,047 |
| No renewal of a series | 2,458; 4,486 | Not run |
| No early refusal | 4,454; 4,974 | Not run |

So the early refusal gained nothing here, where the generator held most calls back. It is kept for many senders: a prototype at 27,000 offered had 950 and 1,415 without it, and 2,482 and 5,978 with it.

**Checks.** The 68 queue and contention tests of `internal/table` passed 36 times each, and five of them 100 more times. A serial-model checker found no violation under kills, pauses and partitions with 12 hot items. With 400 it reported 40 reads, and 22 on `4d9320b5`, since it took a first page for a whole result. A run that left out the reads with a next page had none.

## What failed

- Letting every call of the table's queue inherit the table's expiry gained nothing clear, and would keep unrelated hot items in one queue. A call with only busy items must not inherit it either: `TestUnrelatedHotItemsUseSeveralNodes` failed then.
- Sending a call to the table's queue after its first direct conflict halved the redirects, at the same rate.
- Keeping weak assignments too gave fewer conflicts on 3 nodes at about the same rate, but more failed calls on 48 simulated ones.
- The renewal alone made `TestOverlappingQueuesDoNotStarve` take over 340 ms in half its runs. A deadlock was the wrong guess; a trace showed the gap. The slowest of 160 runs now takes 167 ms.

## Cost, and what remains

- Hot items whose calls keep losing on a table's rare items share one node for as long as that lasts. A stopped writer's keys stay reserved for up to 1 s on a slow network. The message between API nodes has version 5.
- From a cold start on 48 simulated API nodes with writes of 330 ms, the queues take over 2 s to merge, since older ones take the table in turn. `TestExclusiveWalletPaymentsCommitOnManyAPINodes` is still expected to fail: in ten runs 686 to 3,241 of 5,600 calls took over 2 s, and in four of them 3 to 1,625 failed. Letting the first claim win is untried.
- Above 16,384 concurrent forwards to one node, the RPC fails and suspends it. That is read from the code, and not measured.
- Nothing ran on separate machines or on FoundationDB.
