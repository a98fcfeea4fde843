# Refused submissions overloaded the leader

Found on separate machines, at 1,830,000 calls a second, with commit e6831e9.

The leader's host withheld CPU time, a backlog grew, and the role moved to a healthy voter. That one then committed 100,000 to 160,000 transactions a second instead of 500,000, for the remaining 15 s. Its connection loops were 80% busy, against 25% at the full rate. A verdict took 2.5 s, and 1.8 million attempts had an unknown outcome.

**Cause,** inferred from the counters, since no profile was taken:

- The clients had about 11,000 batches outstanding, and the leader queued 4,096. It decoded each further one, and then refused it. The client tried again within 20 ms.
- A proxy's error, or a reply later than 1 s, also sent the call directly. Over half of all calls were hedged.
- Nothing told the API nodes to send less. Reads grew older than the leader's states of adds, so a quarter of the verdicts were conflicts. Their slots had just been doubled, which deepened the backlog.

**Fix** (584ddac). The leader queues up to 65,536 batches. A wait of over 150 ms there lowers the admitted share. Hedges of late proxied calls have a budget.

On other machines, the leader was then killed at the same rate. Its successor throttled commits, drained the backlog in 15 s at up to 550,000 writes a second, and no call failed. The three changes were not measured apart.

**Tests:** `TestLongQueueIsReportedAndNotRefused`, `TestLongQueueOfTheLeaderLowersTheAdmittedShare` and `TestSlowDestinationGetsFewCallsTwice`. The simulation has no CPU time, so none reproduces the collapse.
