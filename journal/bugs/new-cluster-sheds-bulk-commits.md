# A new cluster throttled large writes for a moment

**Found by** a model that ran reproduction scripts on new clusters. 0.3.0 has it too.

**Symptom.** In the first 0.3 s of a cluster, writes of over 32 KiB could get `ThrottlingException` for about 0.2 s.

**Cause.** A node that has applied nothing has the cluster's age as its lag. At an age of 150 to 250 ms, that counted both as caught up and as behind with applying commits, so bulk commits were shed for a round.

**Fix.** A node has caught up only once it has applied a version.

**Test.** `TestNewClusterShedsNothingBeforeItsFirstAppliedVersion`, which failed before.
