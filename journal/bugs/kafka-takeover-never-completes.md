# A distant Kafka feed never took over

**Found by** a model testing the feed.

**Symptom.** With a round trip of 60 ms, a second instance and the first kept fencing each other.

**Cause.** The first initialized its producer again 250 ms after it was fenced, before the second had committed its generation.

**Fix.** A fenced instance waits 1 s before it reads the generation, and twice as long after each further fence, up to 32 s.

**Cost.** A transaction that the broker has timed out costs that wait too.

**Test.** `TestDistantInstanceTakesOverFromANearOne`.
