# The status did not say that one region had the only copy

**Found by** the simulation, with a small disk in the witness. No release had it.

**Symptom.** Beside a witness, with one full region absent, the log reached its budget and was trimmed. The other full region's destruction would then lose writes. The status was the same before and after: that region could not be lost, because too few voters were outside it. That describes an outage.

**Cause.** The status gives one reason for a region, and checked the voters first.

**Fix.** It first counts the ranges whose replicas outside the region are all lost, or down since before the trim version.

**Test.** `TestLogIsKeptBesideAWitnessUntilItIsFull` in `internal/store/placement`.
