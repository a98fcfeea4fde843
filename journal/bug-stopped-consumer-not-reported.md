# The status misses a stopped consumer while another reads

**State.** Open.

**Symptom.** Two consumers read one stream, and one stops. Over a minute later the status still says "caught up", with no warning.

**Cause.** API nodes record the lag and the last read for each table, not for each consumer.

**Fix to try.** Record both for each access key, and warn about a key that has stopped reading. Consumers that share a key would still count as one, and a retired key would need a way to clear its warning.

**Test.** `TestStoppedConsumerIsReportedWhileAnotherReads` in `internal/status`, an expected failure.
