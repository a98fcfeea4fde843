# A hot item's large results delayed small calls

**Found by** a model reviewing [an unreleased fix](committed-result-paced.md).

**Symptom.** Beside 64 clients that updated one item with `ALL_NEW` and 17.5 MB of JSON, small writes to another table had a median latency of 332 to 645 ms.

**Cause.** The charge after a commit skipped pacing at any size.

**Fix.** Above 512 KiB it is paced for at most 1 s, and then needs only memory. The median was 3 ms (one run).

**Test.** `TestLargeResultOfACommittedWriteIsPacedButNotRefused`.

**Cost.** Such a result can arrive 1 s later, and has less time left to wait for memory.
