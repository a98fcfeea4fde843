# A table's streams could expire newest first

**Found by** a model reading the code.

**Symptom.** If two streams of one table name expired in one round, the newer was deleted first. A consumer that still found its own stream could not conclude that no later one had expired.

**Cause.** Descriptors are listed newest first, and each is trimmed in its own transaction.

**Fix.** They are trimmed oldest first. A review showed that a newer stream still expired if the older one's transaction failed, so a failure now postpones the table's later disabled streams too.

**Tests.** `TestStreamsOfATableExpireOldestFirst` and `TestNoStreamExpiresBeforeAnOlderOneWhoseTrimFails`.
