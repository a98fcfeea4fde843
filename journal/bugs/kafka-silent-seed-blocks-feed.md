# A silent first broker kept a Kafka feed from starting

**Found by** a model testing the feed.

**Symptom.** With the first of three listed brokers frozen, nothing arrived in two minutes.

**Cause.** Each new client asked its seeds in turn, and returned to the silent one for 10 s at a time.

**Fix.** Each attempt pings all seeds at once, and its clients use the first that answers. A refusal is final only if every seed gives it.

**Cost.** One connection to each seed for each attempt.

**Test.** `TestSilentSeedBrokerDoesNotDelayTheStart`.
