# On FoundationDB, consumer lag and lookup times were too low after a machine stopped

Found by a model reading the code, and shown only with unit tests.

**Symptom.** While a stopped machine's clock still counted, the consumer lag was too low by the store's `WallTimeLag`: 0 instead of a minute. A write's time in `lamina lookup` was too early by the same amount.

**Cause.** Both took `WallTime`, which is then only a lower bound. Stream records have the clock itself.

**Fix.** The consumer lag and the time in a token's record add `WallTimeLag`.

**Test.** `TestConsumerLagIncludesWallTimeLag`, `TestLookupTimeIncludesWallTimeLag`.
