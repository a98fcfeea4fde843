# On FoundationDB, one fast clock or dead machines' samples stopped all writes

Found by a model testing the store.

**Symptom.** In 0.2.0, with two live API machines and one clock an hour ahead, the correct machine refused 20 of 20 writes. New machines that started 16 minutes after all API nodes had stopped refused every write for 10 s.

**Cause.** With two machines, a request's date was compared only with the later clock. A [sample](../foundationdb-adapter.md#wall-time) was live for 10 s of store time, which stops while no API node runs, so the dead machines decided the median.

**Fix.** A dead machine's sample [no longer counts](fdb-at-timestamp-skips-records.md). Clients also publish the current time, and of two clocks the one that continues it applies. The earlier clock is never chosen if it is over 10 s behind that time, advanced by store time, so a frozen machine still admits no late request. Accepting a date near either clock was rejected for that reason. On real processes, both cases then refused no write.

**Still open.** A wrong clock that has run alone ([for 10 minutes](fdb-current-time-steps-back.md), if it is slow) stays in force when one correct machine joins. So can a slow one if both nodes restart after an outage longer than its error. The samples are then the same as when a wrong machine joins a correct one, so no rule on them serves both. Correcting that clock ends it, and so does a third machine.

**Test.** `internal/kv/fdb/wallclock`. `TestWrongClockThatRanAloneStaysInForce` and `TestSlowClockThatRanAloneStaysInForce` are expected to fail.

**Cost.** One more key, which each poll reads and each sample's commit writes. Its absence in older data selects the later clock, as before. 0.2.0 did follow a correct machine that joined a slow one.
