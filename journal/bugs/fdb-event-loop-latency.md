# On FoundationDB, reads were three times slower with two threads

Found by a model testing the store. It came with the event loop, and is in no release.

**Symptom.** With `GOMAXPROCS=2` at 600 calls/s, the median read took 8.5 ms and the median write 14 ms. In 0.2.0 they took about 2.7 ms and 6.5 ms.

**Cause.** A busy event loop keeps its processor while it sleeps. Calls into FoundationDB's C library probably held the other one until the runtime retook it; that was not traced.

**Fix.** On FoundationDB, the loops always park. Every call leaves the loop there anyway. In two runs, the medians were 2.9 ms and 6.6 ms. Higher rates were not measured.

**Test.** `TestPollerThatMayNotHoldProcessorParksWhenBusy` checks the poller. No test asserts the latency.
