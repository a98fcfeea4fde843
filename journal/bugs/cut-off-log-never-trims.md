# A log node that was cut off from the leader never trimmed

**Found by** a model reviewing partitions between single nodes, and shown in a simulated cluster.

**Symptom.** With three log nodes, clients kept appending to one that could not reach the leader. Its log grew for as long as the partition lasted.

**Cause.** Only the answer to a report carried the trim version.

**Fix.** While its reports fail, a log node asks one voter each second for the committed trim version.

**Test.** `TestLogNodeThatIsCutOffFromTheLeaderTrims`.

**Cost.** That call. A node that reaches clients but no voter still does not trim.
