# The time of CI

## Problem

CI took 24 minutes on 32 cores. Its seven stages ran in sequence, and their longest packages used one or two cores. The target is 12 minutes with no check dropped.

## Where the CPU time goes

One pass, on a 32-core machine with a load average of 200 to 400 from other work. Only the CPU times mean anything there. The build cache was partly cold.

| Stage | CPU-seconds | Longest process |
|---|---|---|
| Race detector, simulation | 4,300 | Seeds 3, 4 and 5: 789, 449 and 444 s |
| Race detector, other simulated packages | 7,500, of which `internal/store` has 2,600 | 179 s |
| Race detector, packages without a clock | 290 | The membership model |
| Simulated tests | 1,700 | Seed 3: 75 s |
| The store without cgo | 910 | 15 s |
| Four release archives | 1,170 | |
| Linters | 640 | |
| Builds for the real-time stages | 250 | |
| Full set of fault tests, measured apart | About 3,700, at 1.3 cores a cluster | 150 s of wall time |

The CPU-bound stages add up to 16,800 s, or 8.8 minutes of 32 cores, and the race detector is 72% of that. The real-time stages need about four more minutes, and seed 3 alone takes 13 at this speed. So the target needs faster cores than a busy machine has. The detector makes a simulated test 5 to 10 times slower. Its profile is flat (`__tsan_read` has 16%), and a `GOGC` of 100, 200 or 400 gave 27, 27 and 29 s.

## Options

| Choice | Options | Decision |
|---|---|---|
| Parallel tests | `t.Parallel` in each test; a script for `go test -exec`; `TestMain` starts the processes | The race detector needs one thread per bubble, so threads do not help it. A script does not speed up a plain `go test`, and disables the test cache. `laminatest.RunTestsInShards` does neither |
| Subtests | Discover them; name the slow ones | Go lists only top-level tests. A named subtest gets a process, and its parent's process skips it, so a stale name loses no test |
| The README's command | Run it whole in the first phase; run its simulated packages first | Its real-time tests must not run beside the CPU-bound stages. It now finds the simulated packages in the test cache |
| A limit on all processes | Lock files for slots; priorities and a limit for each package | Slots would need shared files and lose the priorities. Without them the pass peaked at 73 GB, so a smaller machine runs one stage at a time |
| The longest race seeds | Wait for them; let them run on | They outlast the first phase, and use at most a core each at a low priority |
| Fault tests | 6 at a time, after 7 serial tests; 12 at a time, beside those | A cluster uses 1.3 cores, not the 4 that we had assumed. The tests that assert a latency run before the load rises |

Sharding alone, on the busy machine: `test/simulation` took 81 s instead of 269, and `test/backup` 30 s instead of 304. The eleven sharded packages ran the same 1,434 tests and subtests as before, by `go test -json`. The race stages have the same packages and thread counts, and the same seeds 0 to 9.

## Whole passes

Commit `90e4e7a` passed in 1,182 s beside other work, at a load average of 70 to 150. Its CPU-bound stages ended after 745 s, the real-time stages 338 s later, and seed 3 under the race detector last.

With `492f477`, on a nearly idle machine, the CPU-bound stages took 543 s and 11,600 CPU-seconds, besides the simulation under the race detector. The real-time stages need over 240 s more, so **the target of 12 minutes is missed**.

## The second pass

`b3752cbc` took 950 s on 32 idle cores. Its CPU-bound stages had 17,800 CPU-seconds and ended after 657 s, when only `internal/store/client` was left, in one process under the race detector. The real-time stages took 292 s more, the time of `internal/bench` under the detector.

The profiles are flat. In 16 seeds on one thread, at 20 CPU-seconds each, the largest parts were the event loops' jobs (25%), allocation (11%), JSON (12%, over half of it the history's) and the estimates of range sizes (5%). The simulation has no TLS and generates no key.

The pairs below ran side by side on a busy machine, where equal runs differ by about 5%. Seeds do not replay in these builds: seed 104 took 31 to 77 s.

| Change | CPU-seconds, before and after | Decision |
|---|---|---|
| One reusable timer for each simulated connection, where each message started a goroutine; a faster JSON library for the history; no zeroing before an append to a simulated file (`f1ff6aa5`) | Seed 100 under the detector: 30.2, 31.8 and 31.9; 28.4, 29.3 and 30.3. Eight seeds without it: 133; 128 | Kept |
| The leader's prefix table from `new`, since the detector recorded its composite literal as a write of 32 MiB; `clear_shadow_mmap_threshold` of 8 MiB (`9ddd9538`) | Every ninth short test of eight packages under the detector: 270; 245. The second build also had other changes of that hour | Kept |
| `GOGC=400` and 8 threads for golangci-lint | 115; 74 | `GOGC` kept |
| No `go vet` in the race and no-cgo tests, since `make lint` and `no-cgo-store` run it | Linking the store's tests: 32; 26 | Kept |
| No instrumentation of the compression and hash packages, `time` and `strconv` | Seed 100: 29.3; 29.0, as means of three | Dropped |
| Huge pages for the shadow memory; `gcshrinkstackoff`; `GOGC=40` | Seed 100: 32.1; 32.8, 33.2 and 33.7, as means of two | Dropped |
| Profile-guided optimization of the simulation | Seven seeds: 81; 87 | Dropped |
| `GOGC=400` for the compiler | 49; 45 | Dropped |

`9ddd9538` and `07751d3f` also change the order:

- The tests are compiled once, before the other stages. Five race stages had started at once, and each compiled the packages that it missed in the cache. All packages of this module take 190 CPU-seconds with the detector.
- `internal/store/client`, `internal/bench` and `internal/status` run in shards. The last two use only simulated time, so they left the real-time phase.
- `test/backup` and `test/compatibility` have their own priority, because they had the most work for each process.

These changes of the order were not timed by themselves.

## What failed

- `TestHTTPSClientsRecoverFromStalls` failed before its first stall on four overloaded cores: 250 calls a second never became normal. It failed again in the pass above, and so did `TestOverloadKeepsThePaymentsShareAndEnds`, with no successful call. On four busy cores the second had 1 successful call with 0.3.0, and 0 to 141 in four later runs, one of which failed. Both run in the quiet phase. All other fault tests passed at that load, the 12 parallel scenarios in 190 s.
- We took all of `internal/table` for simulated. `TestLargeTransactionsFitInOneCommit` runs in real time, and missed a write's deadline of 35 s with 3% of a core under the race detector. That package now has the highest priority.
- The output of the shards lacked the marker before the final `PASS`, so `go test -json` gave a package's result to its last test.

## What stands in the way

The race detector on long simulated outages: most of that time is idle ticks, and the detector makes a seed ten times slower. Fewer or shorter seeds under it would drop a check. The real-time phase cannot go below 250 s, the sum of `faults-timed`, `no-cgo-commands`, the README's command and `race-real-time`, unless those tests run under more load.

## Expected failures

`LogExpectedFailure` now fails when the failure does not occur. Before that change, its 37 simulated or in-process tests ran 60 times each on the busy machine, and each reproduced its bug every time. The one on real processes ran once, and the one on FoundationDB did not run.
