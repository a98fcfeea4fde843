# A wrong replica and its copy outvoted the right one

**Found by** a model reviewing the comparison of replicas, and shown in storage's test harness.

**Symptom.** One replica lacked a row, and a new replica copied the range from it. The next comparison made the only right replica copy their rows, so the row was lost everywhere.

**Cause.** A copy counted as a vote of its own.

**Fix.** Storage's state records the keys that the node has copied, by a range copy, a catch-up or a repair. It has no vote on them until a comparison finds all replicas equal. Without a majority of other votes, the difference is reported as a problem and no row is replaced.

**Test.** `TestWrongReplicaAndItsCopyDoNotOutvoteTheRightOne`.

**Cost.** A fault between a copy and the next comparison, at most a day later, may need an operator, and the wrong replica serves reads until then. The two cases cannot be told apart: a copy also agrees with a right source. One more method, and one more field in storage's state.

**Still open.** Releases up to 0.2.0 recorded no copies, so theirs vote. Treating all their rows as copies would turn off the repair of [the rows that those releases could drop](excise-drops-rows.md). `TestCopyMadeByAnEarlierReleaseDoesNotOutvoteTheRightReplica` is an expected failure.
