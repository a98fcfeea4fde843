# Audit of 0.2.0

0.1.0 gave no wrong answer in millions of calls under short faults, and several under long faults and operators' actions, which no test drew. The checks of 0.2.0 were written apart from the product code, and ran on it as it changed.

## Long faults in the simulation

**The cost of time.** An idle simulated second takes 2 ms of CPU with one store node, 5 ms with three and 11 ms with six, spread over Raft's ticks, reports and pings. So an hour takes up to 40 s, and a seed used to take 2 s.

| Option | Result |
|---|---|
| Shorten the timers in tests | Not built. The defects were in how the real values relate to each other |
| One bubble per process, so that a paused one costs nothing and its clock stops | Not built. A bubble does not reveal its next timer, so all would advance in steps of one network delay |
| Real timers, a light load in the middle of the fault, and mostly short rounds (chosen) | About 13 CPU-seconds a seed. For clusters of up to three nodes, 65% of the long rounds last up to 5 minutes, 25% last 10 to 25, and 10% last 46 to 60; larger ones draw shorter rounds |

Store time starts just before the end of a token bucket. Otherwise the first records would live for 88 minutes, and no round would outlast them. A paused node is one whose input and output stop while its kernel buffers; its timers still run, so real processes and unit tests cover the rest.

**On 0.1.0**, with the first version of these draws, 46 of 200 seeds failed:

| Seeds | Failure |
|---|---|
| 31 | Deleted items or index entries came back, or replicas differed, in a run where a node rejoined on its old directory |
| 7 | A drain never ended |
| 2 | A late request was applied twice |
| 2 | A range had no current replica |
| 4 | After I/O errors: a panic (2), a busy loop, and a sequencer log that did not open |

## What the checks found in the new code

| Check | Defect | Fix |
|---|---|---|
| Simulation | A failed sync of the storage directory, and later a failed manifest write, made Pebble panic | The engine hides both errors from Pebble and abandons the directory |
| Simulation | A write error while Pebble opened was retried in a busy loop, and each failed open leaked a goroutine | A delay; the scheduler is stopped |
| Simulation | A node with a full disk did not start if its `--join` list had grown | Recording the list may fail |
| Simulation, 2 of about 4,500 seeds | With two dead nodes that shared a range, a drain waited for the rebuild delay | A draining node that is down is rebuilt at once |
| Reading the timers | On FoundationDB, a stopped machine's clock sample could make every write look dated in the future, for ten minutes after an outage | The check allows for the sample's lag |
| `TestIdleNodesCommitOnlyForTheCoordinator`, 2 of 65 runs | Nodes that started together announced their stream retention at the same instant, and several committed | The interval has jitter |

None of these gave a wrong answer.

## Wrong guesses of the checks

- **All storage nodes on empty disks, then on their real ones.** In 9 seeds the data was unavailable for good. Empty nodes had replayed a young log from its start, or idle ones had saved handoff logs, on the disks that the fault then removed. That loses more disks than is tolerated. The fault is now drawn only where no empty node is of use, and the manual names the limit.
- **Moving the wrong clock from one voter to another at once** left the leader with two wrong samples, and it refused all writes. The simulation now waits 1.5 s. A single voter's clock jumps by ten minutes instead of an hour, since the store now refuses writes that are dated 15 minutes from its clock.
- **The first real pauses of 50 and 92 minutes lasted at most three.** The kernel resumed the nodes when the shell that had started the tests exited. The tests passed, and only their stall figures showed it. They now check that the nodes are still stopped.
- **A restored cluster repeated one retry in five.** The check used another access key than the recorded run, and an SDK's invocation id is a token only under its key.

## Results

| Check | Commit | Result |
|---|---|---|
| Simulation, seeds 0 to 10,049 | 734a4df | No wrong answer, lost write or difference between replicas. **Three seeds failed.** In 3621 and 5251 the lost zone held three of five log nodes, which is not tolerated and is no longer drawn. Seed 2206 is the open defect below |
| Separate machines: 3 API and 7 store nodes with two cores each, TLS, two recorded histories beside `peak`, `hot-account` and `large-items`. An upgrade from 0.1.0; power loss of the leader, of a zone and of two nodes with their disks, and of all nodes; a paused leader; partitions; a drain and a rejoin; a slow disk; a wrong clock; packet loss | 734a4df | Every promise held in 267,000 attempts. The benchmarks' checks and `lamina verify` passed |
| Two seconds of that run, restored from an S3 server | 734a4df | Each had the state of its second, and 500 retries replayed |
| Real processes, 36 minutes: two API nodes and the leader paused; all nodes paused; all storage down | f4e22ef | Passed. That outlasts the token window and the limit on a request's age, but not a token's record |
| Real processes: all storage down for 50 and 92 minutes | Earlier commits | Passed |
| The full fault set, and the race detector on all packages | 734a4df | Passed |
| FoundationDB 7.3.77, built from source: `make fdb` | 5e662b9 | Passed |
| FoundationDB, five processes: the history check with killed and paused servers and API nodes, and a restart of all | 734a4df | Every promise held in 87,000 attempts |

**Open defect.** In seed 2206 a node restarted on a rolled-back disk during a cold start. The leader removed its replicas and at once made it a learner of two ranges. The node reported no lag, but was not promoted in the two minutes until the test ended, so both ranges stayed at two replicas and the status said so. Twelve repetitions of the seed passed, and the cause is not known.

## Existing tests that changed

Every test function of 0.1.0 was compared with its present form. None that checks a promise became less strict. These check less, or something else:

| Test | Change |
|---|---|
| `TestGroupMembersSeeEarlierItemsAndTokens` | Its group no longer has a member whose table is missing |
| `TestCallsReachLogAndStatusPageWithoutItemData` | It requires nonzero rates, where it required counts of one |
| `TestEveryOperationNeedsItsRight` | It exempts the backup calls, which `TestCallsFollowAccessRules` covers |
| `TestChunksOutliveTheirLastReferenceAndNothingLeaks` | Its bound on checkpoints grew with the tokens' lifetime, from 250 to 968 |
| `TestRetryableErrors`, `TestTokenSources`, `TestLastGoodReplicaIsNeverRemoved`, `TestCredentialsAreReloaded`, `TestChooseTick` | They expect this release's behaviour |
| Eight tests of the wait for spread ranges, of avoiding a slow peer and of lazy deadlines | Deleted with their mechanisms |

## Not checked

- No history has a clock that stops or runs at another rate, or a wrong clock on an API node.
- CI does not compile the FoundationDB adapter: no package registry has its C header.
- The figures in the manual were not measured again for this audit.
- A seed does not fix goroutine scheduling, so a rare failure need not repeat.

A second review of the changed tests found that seeds 1, 4 and 7 had lost their clock faults to the backup check. They have them again, and the default run now includes seeds 10 and 13, which have a backup. Two smaller weakenings remain. The 1.5 s between clock shifts hides the leader's stale clock samples, and `TestUpgradeUnderLoad` ignores every error after its load, where only throttling needs that.
