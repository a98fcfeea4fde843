# A node erased the rows that it had kept after an accepted divergence

**Found by** a model reviewing [that fix](diverged-topology.md), and shown in a simulated cluster.

**Symptom.** After `lamina recover --accept-diverged-storage`, a node had no range but the last copy of some keys. One failed sync made it erase its directory before `lamina accept-outdated` could use them.

**Cause.** A node without ranges erases its storage after any failure, if the ranges that it owned have a running replica. Retained keys were not among those, and their replicas run without the rows.

**Fix.** A node with retained rows erases nothing while the leader reports a range as unavailable or unknown. It reopens its database instead.

**Test.** `TestRetainedRowsSurviveADiskError`.

**Cost.** Such a node keeps its disk space until every range is available. A database that is too damaged to open still counts as having no retained rows.
