# Parallel scans killed a store node with 1 GiB

**Found by** a model measuring the store with large data.

**Symptom.** A benchmark's final scans took the leader past the memory limit of its cgroup.

**Cause.** The heap had no limit, and huge pages kept 150 to 200 MB resident that the runtime counted as released.

**Fix.** A storage node has a soft heap limit of half its memory, and no huge pages below 1.5 GiB. The peak was then [743 MiB](../data-size.md#a-store-node-with-1-gib), in one run.

**Test.** `TestHeapLimitLeavesHalfOfTheMemory` checks only that the limit is set. No test runs the scans under a memory limit.

**Cost.** About 6% of the payments per CPU-second on a node with 1 GiB.

**Limit.** A build without cgo sets no heap limit, since its heap holds the block cache.
