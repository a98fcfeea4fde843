# Pacing refused the result of a committed write

**Found by** a model reviewing [an unreleased fix](return-values-not-charged.md).

**Symptom.** Beside small writes, 500 clients updated one item of 100 kB with `ALL_NEW`. About 470 committed writes got `OutcomeUnknown` while bulk calls held 2 of 256 MiB. With 32 clients, the median latency rose from about 30 ms to 200 ms.

**Cause.** A replay or a hot item's write pays for its result after the commit, and that charge waited for the rate of bulk calls as well as for memory.

**Fix.** That charge skips pacing, [up to 512 KiB](hot-results-not-paced.md). A call with low priority is already admitted then, and needs only memory too. The median with 32 clients was 30 ms again, and six runs with 500 clients had no `OutcomeUnknown`.

**Test.** `TestResultOfACommittedWriteIsNotPaced`.
