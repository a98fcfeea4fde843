# A hot large item above its capacity answered almost no call

**Found by** a model testing the store.

**Symptom.** At three times the capacity of a 280 kB item, no call succeeded in the last 15 s and none was throttled. 5,286 got `OutcomeUnknown`, and many of those were applied.

**Cause.** Groups and queues were bounded by their count of actions, whatever those cost. A group took seconds, so its calls timed out while it ran.

**Fix.** A group evaluates about 8 MiB of chunked attributes, and a call that adds to 32 MiB of such work is throttled. The same load then had 1,946 successes in 15 s, at a capacity of 136 a second, and no unknown outcome.

**Test.** `TestQueueOfALargeItemThrottlesByItsWork`.

**Cost.** A burst of more than about 80 calls that use the large attributes of one 400 kB item is throttled.
