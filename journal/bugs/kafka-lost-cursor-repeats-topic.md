# A Kafka feed that had lost its cursor sent everything again

**Found by** a model testing the feed.

**Symptom.** With a sequence number in `--from`, a restart after the deletion of `TOPIC.cursor` left 60 messages for 30 payments.

**Cause.** Any sequence number counted as consent to append, although a service keeps its command line. A saved state without a cursor skipped the check too.

**Fix.** Without a cursor, the feed reads the last committed message of each partition, and refuses a start before any of them. Its error has the cursor to pass. It also refuses a topic whose messages have all expired.

**Cost.** Appending to a used topic needs the ACL `Read` on it.

**Test.** `TestStartWithoutACursorDoesNotRepeatTheMessagesOfTheTopic`.

**Still open.** If the cursor's topic loses commits while no feed runs, the next start repeats them. It has no test.
