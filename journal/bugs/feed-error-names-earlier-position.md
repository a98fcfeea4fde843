# The feed's error named a position before its cursor

**Found by** a model testing the feed.

**Symptom.** After a restore, `lamina feed` stopped at one cursor and told the operator to continue from an earlier number. That repeated payments in Kafka.

**Cause.** A poll takes its cursor 50 ms before it is sent, and its error ended the feed although later pages had been delivered.

**Fix.** A poll's error ends the feed only if its cursor is the last delivered one. For a cursor inside a transaction, the server's error names the position before that transaction, whose rest would otherwise be skipped.

**Cost.** The feed may stop one poll later.

**Test.** `TestRefusalIsAboutTheLastDeliveredCursor`.
