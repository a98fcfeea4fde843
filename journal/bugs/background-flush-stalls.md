# Background flushes stalled writes beside other processes

Found in a test of the [flushes' lower priority](../store-cpu.md). Never released.

**Cause.** Only the one flush after a late one kept the normal priority. That flush was on time, so the next ran in the background again, and other processes delayed it until both write buffers were full.

**Fix.** The next 32 flushes keep the normal priority.

Three store nodes with 128 MiB caches, two API nodes and eight busy processes shared four cores of a noisy machine. The `writes` workload overloaded them for 50 s, at `--rate 20000`. Each row's two clusters ran at the same time.

| Each node's write stalls, s; payments a second | With the bug | Other cluster |
|---|---|---|
| Against no lower priority at all | 4.1 to 5.0; 1,964 | 0; 2,048 |
| Against the fix | 1.0 to 1.7; 1,579 | 0 to 0.14; 1,573 |
| Against the fix, with the cores exchanged | 2.8 to 3.9; 2,074 | 0; 1,882 |

So the stalls end, but the throughput does not rise. At a tenth of that rate, no build stalled. The first late flush can still stall, because a thread cannot regain its priority.

**Test:** `TestLateFlushKeepsTheFollowingOnesInTheForeground`.
