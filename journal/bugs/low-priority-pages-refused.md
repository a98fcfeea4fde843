# Large calls with low priority were refused without a wait

**Found by** a model reading the code.

**Symptom.** In a simulation, 100 consumers with low priority each asked an idle node for a full page. 58 got `ThrottlingException` at once. With normal priority, such a page waits for memory.

**Cause.** A call with low priority waits for its turn at its start, at a cost of 1 KiB. So all started together, and their 6 MiB counted as the growth of a running call, which never waits. Scans and batches took the same path.

**Fix.** If memory is short when such a call first exceeds 512 KiB, it gives up its reservation and waits, as a moderate call does.

**Tests.** `TestLowPriorityCallsWaitForMemory` in `internal/admission`, and `TestLowPriorityPagesWaitForMemory` in `internal/table/stream`.

**Cost.** Such a call can wait twice.
