# On FoundationDB, `AT_TIMESTAMP` skipped records after an outage

Found by a model testing the store.

**Symptom.** One of two API machines was replaced across a 40 s outage of FoundationDB. Iterators then omitted up to 50 of 71 records, with no error and with every clock correct.

**Cause.** Records were dated by the earliest [sample](../foundationdb-adapter.md#wall-time), here the dead machine's. The surviving node advanced it by its monotonic clock, and the new one by store time, which omits the outage. The iterator's binary search assumes at most 5 s of disorder.

**Fix.** Records are dated by the current time, as writes are admitted. A sample that is behind the local clock counts toward it only once the client has seen it change. A sample that changed between distant polls cannot set a known clock back, since it may predate the outage. On real processes, no record was skipped.

**Test.** `TestClientsAgreeAfterOutageAndReplacement`, `TestChangeTimeIncludesWallTimeLag`.

**Cost.** A node that starts and finds a recent sample over 3 s from its clock waits up to 3 s for it to change.
