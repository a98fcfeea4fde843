# Invariants, their guards and their tests

A test of an invariant means little unless it fails when the code that keeps the invariant is gone. Each guard below was removed or weakened by one edit, and the named test was run. "Fails" is the expected result. [sequencer-restart.md](sequencer-restart.md), [range-moves.md](range-moves.md) and [background-work.md](background-work.md) list further guards, which were not repeated here.

## Commit

| Invariant | Guard | Test | Without it |
|---|---|---|---|
| A batch is ordered at most once | `decideBatch` finds a proposed duplicate | `TestBatchIsOrderedOnce` | Fails |
| Any leader returns the verdict | `decideBatch` finds an applied duplicate | `TestLostVerdictComesFromTheNextLeader` | Fails |
| It is ordered only when durable | The log syncs before it answers | `TestAcknowledgedBatchesSurvivePowerLoss` | Fails |
| | The client waits for three copies; for two zones | `TestBatchIsSubmittedOnlyWithThreeCopiesInTwoZones` | Both fail |
| Never after its expiry; a dropped verdict is unknown | Two checks in `decideBatch` | `TestExpiryAndVerdictRetention` | Both fail |
| A holder keeps it until the order passes its expiry | `segment.maxExpiry` | `TestBatchIsKeptUntilTheTrimVersionPassesItsExpiry` | Fails |
| A timeout before the submit is definite | The transaction is withdrawn | `TestTimeoutBeforeSubmitWithdrawsOnlyThatTransaction` | Fails |
| A timeout after it is unknown | `batch.isSubmitted` | `TestTimeoutAfterSubmitIsAnUnknownOutcome` | Fails |
| A new leader aborts earlier reads | The conflict table's horizon | `TestNewLeaderAbortsEarlierReadsAndContinuesVersions` | Fails |
| It answers nothing before an entry of its term | `leader.isServing` | `TestNewLeaderAnswersNothingBeforeItsFirstCommit` | Fails |
| No verdict leaves before it commits | The version check in `sendVerdicts` | `TestDeposedLeaderAnswersNothing` | Fails |
| Verdicts commit only in their own term | `DisableProposalForwarding` | The same, and the sequencer's `TestRandomFaults` | **Passes** (1) |
| Versions strictly increase | One batch per microsecond | `TestBurstDoesNotRunVersionsAheadOfTime` | Fails |
| | A positive interval before a leader's first record | The order check of the sequencer's failover tests | Fails |
| They do not jump at failover | A leader counts from its own start | `TestNewLeaderAbortsEarlierReadsAndContinuesVersions` | Fails |
| An idle leader ticks | `proposeEntries` | `TestExpiryAndVerdictRetention` | Fails |
| Wall time is the median | `updateClock` | `TestWallTimeIgnoresOneFaultyClock` | Fails |

## Reads

| Invariant | Guard | Test | Without it |
|---|---|---|---|
| A call shares only a round sent after it arrived | `versionQueue.next` | `TestCallDoesNotShareARoundThatWasAlreadySent` | Fails |
| A majority confirms the leader's term | `isConfirmed`: the count; the term | `TestDeposedLeadersVersionIsNeverConfirmed` | Both fail |
| No answer leaves on an unvalidated read | The read set has the items; a missing table's descriptor | `TestNoAnswerLeavesOnAStaleRead` | Both fail |
| Storage answers only from the exact version | `acquireSnapshot`: both bounds | `TestReadsOutsideTheHistoryAreRefused` | Both fail |
| A copied range is readable only from its copy | `applier.readable` | `TestCopiedRangeIsReadableOnlyFromItsCopy` | Fails |
| A crash leaves no partial copy in service (2) | The missing spans are stored with the data | `TestCopyUnderWritesAndPowerLossEqualsItsSource` | Fails |

## Failures

| Invariant | Guard | Test | Without it |
|---|---|---|---|
| Nothing is trimmed before every replica has flushed it | Storage reports the flushed version | `TestDurableVersionSurvivesPowerLoss` | Fails |
| | `getTrimVersion` uses it | `TestTrimWaitsForADownReplicaUntilItIsRemoved` | Fails |
| | `history.compact` stops at it | `TestRecordsAreKeptUntilTrimmed` | Fails |
| The last good replica stays | `planEvictions` | `TestLastGoodReplicaIsNeverRemoved` | Fails |
| A holder's death causes a flush | `changesLogNode` | `TestLossOfALogNodeFlushesEarly` | Fails |
| An old disk does not vote | A new Raft id at each start | `TestRolledBackVoterFormsNoMajority` | Fails |
| A cold start tolerates one old disk | All voters but one answer; the term is raised | `TestRestartRuleIsSafe` | Both fail |
| | The minimum candidate log | `TestColdStartElectsOnlyTheMostAdvancedLog` | Fails |
| No second cluster forms | The data directory's identity | `TestForeignDataDirectoryIsRefused` | Fails |
| | A node with log or storage files is initialized | `TestNodesWithDataButNoSequencerStateFormNoCluster` | Fails |
| | So is one that knows a range map | `TestSecondInitializationIsRefused` | **Passes** (3) |
| Storage with a lost commit answers nothing | `encodeSuccessor` | `TestStorageWithALostCommitAnswersNothingAfterForcedRecovery` | Fails |

## Mapping

| Invariant | Guard | Test | Without it |
|---|---|---|---|
| A version travels with its metadata version | `decideTransactions` advances it | The store's `TestConformance` | Fails |
| A descriptor is used only under its metadata version | `Cache.findTable` | `TestCacheReturnsTheDescriptorOfEachVersion` | Fails |
| No write misses a new index | Schema conflict keys are in the read set | `TestWriteInFlightCannotMissANewIndex` | Fails |
| Attempts across a bucket boundary conflict | The conflict key has no bucket | `TestAttemptsRacingAcrossABucketBoundaryConflict` | Fails |
| A token lasts ten minutes | A lookup reads two buckets; they follow store time, not the leader's clock | `TestRetryReplaysAcrossABucketBoundaryFailoversAndClockJumps` | Both fail |
| A losing duplicate returns the winner's result | `hasLostToDuplicate` needs a conflict on the result key | `TestConcurrentDuplicateWithAnotherResultReadsTheRecord` | Fails |
| Group members see earlier items and tokens | `acceptChange`; `callsByToken` | `TestGroupMembersSeeEarlierItemsAndTokens` | Both fail |
| An unanswered forward is an unknown outcome | `mayHaveCommitted` | `TestUnansweredForwardAppliesOnce` | Fails |
| Adds equal a serial execution | The shape; no other write since the read | `TestAddsMatchNaiveModel` | Both fail |
| | Bounds; corrections; no returned values, indexed attribute, condition on a constant or lost precision | `TestAddsEqualSerialExecution` | All six fail |
| | No old item in a decline; no chunks | `TestStaleCallThatCannotBeCorrectedConflictsWithAnAdd` | Both fail (4) |

1. Not shown. The option is redundant: only the goroutine that owns the Raft node proposes, and only while it leads.
2. Storage ingests the applied version together with its rows, and never excises.
3. Not shown. An empty node that knows the range map also joins and creates files within a second, and the test does not hit the time in between.
4. No test failed at first, so this one was added.

## What the random simulation detects

The same edits, against seeds 0 to 19 of `test/simulation`:

| Guard removed | Failed seeds of 20 |
|---|---|
| Corrections of adds | 19 |
| Tokens within a group | 14 |
| The log's sync | 9 |
| A new leader's horizon | 4 |
| Bounds of adds | 2 |
| A new Raft id | 1 |
| The majority for a read version; an applied duplicate; withdrawal; unknown after submit; batch expiry in the log; flushed version; readable only from the copy; descriptors in the read set | 0 |

Twenty seeds miss more than half of these. The likely causes are that tokens hide a wrong commit outcome, that a run rarely fills a log segment, and that the other windows last milliseconds. So random seeds add to the directed tests and do not replace them.

## Review of corrected tests

| Test | Finding |
|---|---|
| The restart model | Its three corrections follow Raft: a candidate yields to its term's leader, completeness binds only later terms, and entries differ by index. It still finds all six removed rules, and two edits of the real `PlanColdStart`. Two rejoins after the same restart still share an entry, which lets stale logs win more elections, not fewer. |
| The Raft log's generator | It rightly never truncates without appending. But its entries were all zeros, like a new segment, so a lost block inside one was invisible. They are now non-zero. It fails without the sync and without the checksum. |
| The sequencer's workload | A trimmed subscriber resumes at the last known record, but the check still needs a gapless order from version 0. It fails if verdicts leave early. It did not require versions to increase, and now does. |
| `TestSizeCheckIsExact` | It fails if the limit is off by one byte either way, or if the write conflict keys are not counted. Its chunked item has no stream, so that combination is not covered. |

## Review of the latency changes

One edit each, against the directed tests and simulation seeds 0 to 19.

| Guard removed | Test that fails | Failed seeds |
|---|---|---|
| The leader records written prefixes | `TestFreshScanSeesEveryKindOfWrite` | 20 |
| It vouches only for its own term | `TestFreshScanSeesAWriteOfThePreviousLeader` | 3 |
| A snapshot keeps its metadata version | `TestSnapshotRunsAgainAfterAMetadataChange` | 0 |
| A losing duplicate needs the result key; that key hashes the record | `TestConcurrentDuplicateWithAnotherResultReadsTheRecord` | 20; 20 |
| A descriptor change writes the schema conflict key | `TestWriteInFlightCannotMissANewIndex` | 0 |
| The key filter gets each flush's keys; the older keys | `TestKeyFilterHidesNoRowWhileItIsBuiltAndRebuilt` | 17; 16 |
| A gained range is copied only once its mutations arrive | `TestSliceCutJustBeforeAGainNeedsNoPullAndTheCopyFillsItsGap` | 18 |
| A backlog page starts at its cursor | `TestOnlyFullPagesOfABacklogAreReadAtAStaleVersion` | 20 |
| A Scan segment reads all buckets of its values | `TestScanSegmentsStayDisjointWhileEntriesChangeBuckets` | 4 |
| Generation numbers wrap; a chain of adds starts where the search ended | `TestAddsMatchNaiveModelAcrossGenerations` and `TestPointIndexMatchesModelAcrossTheGenerationWrap`, added because no test of the package failed | 0; 0 |

Overwriting a pooled write attempt's arena on release failed no table test and no seed, so nothing was seen to use it afterwards. A data directory of storage format 1 is refused with both version numbers, after a clean stop and after a kill, and the older program still reads it.

The review found two defects:

| Defect | Evidence | Fix |
|---|---|---|
| An index entry could change its Scan segment | 11 of 12 seeds of the original property test failed | A segment holds all buckets of its values |
| A timeout did not cancel the repetition of a speculative read | With storage down, one abandoned read still sent 19 messages a second after a minute | `readCall.isAbandoned`, and `TestRepeatedReadEndsWithItsCall` |

| Changed test | Finding |
|---|---|
| `TestServiceMatchesNaiveTable` | Weaker: no entry moved during a parallel Scan. Restored |
| `TestConcurrentCompressedResponsesAreComplete` | Weaker: it bypassed `writeResponse`. Restored |
| `TestCorruptionFoundByAReadCausesAReset` | Weaker: it checked 1 of 3,001 rows after the reset. It now compares the replicas |
| Three copy tests that allow for `gainDelay` | As strict: each fails without a guard that it covers |
| The hedge delay test | Its bound fell from 2 to 1.5 times the latency, with the delay itself. It still excludes hedging an ordinary call |
| The flush retry test | 5 failures instead of 20, but through a whole node, and it checks the rows |
| The history's consumer; the storage, write buffer and conflict models; the send queue and compression tests | Stricter or equal |
| All others | Follow a changed signature or format, or add cases |
