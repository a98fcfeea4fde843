# On FoundationDB, `AT_TIMESTAMP` skips records after an outage (open)

**Found by** a model testing the store.

**State.** Open. No fix was attempted.

**Symptom.** One of two API machines was replaced across a 40 s outage of FoundationDB. Iterators then omitted up to 50 of 71 records, with no error and with every clock correct. `TRIM_HORIZON` returned all. It showed in 3 of 3 runs of 0.2.0.

**Cause.** With fewer than three live machines, [wall time](foundationdb-adapter.md#wall-time) is the earliest sample, here the dead machine's. The surviving node advances it by its monotonic clock, and the new one by store time, which omits the outage. They disagree until the sample expires after 10 minutes, but the iterator's binary search assumes at most 5 s of disorder.

**Possible fix.** Stamp stream records from live clocks.

**Test.** None.
