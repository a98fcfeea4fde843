# Jobs starved while bulk calls waited for memory

**Symptom.** Beside 20 clients whose bulk calls filled the memory, a step of a backfill or of Time to Live waited until the clients stopped.

**Cause.** Jobs were the last class in the queue for memory, which stopped at the first call that did not fit. The pacer had hidden that: calls that waited for their rate let later classes pass. Without a limit on the rate, the memory stays full.

**Fix.** A job waits only for its share of the rate. It bounds its own memory, and released its reservation before its step anyway.

**Test.** `TestJobsRunWhileCallsWaitForMemory`.
