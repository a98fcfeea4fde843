# A consumer with a backlog fell further behind beside Scans

Found by a model testing the store.

**Symptom.** Beside 128 scanning clients, a consumer read 0.44 times as fast as its shard was written. In 0.2.0, the consumer of a slowly written shard was also throttled.

**Cause.** The store ends a read at 1 MiB of stored bytes, but a page counted as full only at 1 MiB of `SizeBytes`. Records with many attributes never reached that, so their backlog was not recognized. A slow shard's allowed delay exceeded the wait after which a bulk call is refused.

**Fix.** A page is full at either size. The same consumer now read 3.1 times as fast as the shard was written. The delay was already capped at 1 s.

**Test.** `TestPageThatEndsAtItsStoredSizeShowsABacklog` in `internal/table`, and `TestCongestedNodeRefusesNoConsumerThatHasFallenBehind` in `internal/table/stream`.

**Cost.** None.
