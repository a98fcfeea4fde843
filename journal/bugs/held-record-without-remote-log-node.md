# A record waits for a remote log node that cannot register (open)

**Found by** the design of [the gate](../one-round-trip.md), and confirmed by a test.

**Symptom.** One region is lost. Then every log node of the other remote region fails, while its voters run, which needs separate roles. Reads fail as well as writes, and a log node with a new name cannot join.

**Cause.** The remote voters hold a record until its batch has a copy outside the leader's region. They are too few to elect a leader that overwrites it. A registration needs a commit, and so does a read version after a change of the leader.

**Remedy.** Restart one of those log nodes, or start an empty node with the name and address of a lost one.

**Why it stays.** A copy on a node that the cluster may then refuse would commit a batch that has only one region.

**Tests.** `TestLogNodeWithANewNameReleasesAHeldRecord` is an expected failure. `TestEmptyLogNodeWithALostNameReleasesAHeldRecord` covers the remedy.
