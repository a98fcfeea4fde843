# The Kafka cursor's topic had one replica

**Found by** a model testing the feed.

**Symptom.** After one broker's power loss, a topic with three replicas had 100 messages for 60 payments.

**Cause.** The cursor's topic got the brokers' default replication, and a running feed accepted a cursor below one that it had committed.

**Fix.** The topic is created with the data topic's replication factor and `min.insync.replicas`. A feed refuses to start with an existing one that has less, up to 3 and 2, or that alone allows unclean elections. A running feed that finds an older cursor commits an empty one and exits, so that its restart [checks the topic](kafka-lost-cursor-repeats-topic.md).

**Cost.** An operator must raise the replication of a cursor's topic that an earlier release created with less.

**Test.** `TestCursorTopicGetsTheReplicationOfTheTopic`, `TestCursorTopicWithLessReplicationIsRefused`, `TestCursorThatMovesBackIsRefusedAlsoAfterARestart`.
