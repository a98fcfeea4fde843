# The status missed a stopped consumer while another read (partly fixed)

**Found by** a model reading the manual.

**Symptom.** Two consumers read one stream, and one stopped. Over a minute later the status still said "caught up", with no warning.

**Cause.** API nodes recorded the last read for each table, not for each consumer.

**Fix.** They record the reads of each access key, now [in the store](status-misreports-consumers.md). The status warns of a key that has read for over a minute and now reads on no node. A shorter read is taken for an operator's, and removing a retired key clears its warning.

**Still open.** Consumers that share a key count as one. A request has no other identity. Following chains of iterators would not help: a consumer that stops and a second instance that is retired on purpose send the same calls. Nor would client addresses: a load balancer merges them, and a restarted consumer often has a new one. `User-Agent` would separate some programs, but not two that use one SDK, and each upgrade of an SDK would report a stopped consumer for a day, with no key to remove.

**Tests.** `TestStoppedConsumerIsReportedByItsAccessKey` in `internal/status`. `TestStoppedConsumerIsReportedWhileAnotherReads` has one key, and is an expected failure.

**Cost.** One more metric series for each key that reads a stream, and an optional member in the status's JSON.
