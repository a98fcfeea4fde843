# Concurrent initializations deadlocked or failed

**Found by** a model testing the store.

**Symptom.** Two `init` or `restore` commands whose `--join` lists differed in order left a cluster that never had a leader. With equal lists, the restores that lost the race exited with an error.

**Cause.** Each command's first node checked the other voters and reserved nothing, so two groups arose and waited for each other. "Already initialized" lost its type in the call, so a restore did not recognize it.

**Fix.** A node reserves the voters in the order of their names before it creates the group. Another waits, and then answers that the cluster exists, which is now a response instead of an error.

**Test.** `TestConcurrentInitializationsCreateOneCluster`, also for lists that only overlap.

**Cost.** One more method in the protocol. After a failed attempt, one through another node waits up to 10 s.
