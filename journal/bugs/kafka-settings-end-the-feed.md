# Two settings of the brokers ended a Kafka feed

**Found** by a model testing the fixes of the feed's sinks, before their release.

| Symptom | Cause | Fix |
|---|---|---|
| With `unclean.leader.election.enable` as the brokers' default, the feed refused the cursor's topic that it had created | It copied the replicas and `min.insync.replicas` of the data topic, but checked all three | It copies that setting too |
| With `transaction.max.timeout.ms` below two minutes, a broker's pause during a commit ended the feed | The timeout raised the next producer's transaction timeout, and the brokers' refusal of that was final | A raised timeout is halved until the brokers accept it |

**Limit.** A producer keeps a raised timeout until its next error. If the feed is killed meanwhile, `read_committed` consumers wait for that long.

**Tests.** `TestCursorTopicGetsTheReplicationOfTheTopic`, `TestRaisedTransactionTimeoutFallsToTheLimitOfTheBrokers`.
