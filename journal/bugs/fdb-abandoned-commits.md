# On FoundationDB, commits that had timed out queued without a bound

**Found by** a model testing the FoundationDB adapter.

**Symptom.** 150 clients put 390 kB items over a slow link to the commit proxy. At 40 Mbit/s no write succeeded after the first 10 s, nor for 28 s after the load ended. At 8 Mbit/s the node reached 2,431 MiB, and committed nothing for two minutes after the load.

**Cause.** A cancelled commit freed its admission budget, but stayed in the client library's send queue. Later commits expired behind it.

**Fix.** A commit is never cancelled. It counts toward a bound of 16 MiB until its reply, even after its call has ended. One that waits 1 s for room is throttled, and is not sent.

**Test.** `TestAbandonedCommitsCountUntilTheirReply`. On real processes, the node stayed under 760 MiB at both rates. At 40 Mbit/s writes kept succeeding. At 8 Mbit/s they resumed 12 s after the load. A first bound of 32 MiB took longer than a transaction's lifetime to send at 40 Mbit/s.

**Cost.** A goroutine for each commit. On a link that needs over 5 s for 16 MiB, few writes succeed while such a load lasts.
