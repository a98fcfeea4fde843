# After fdbdr start, a running node refused every new iterator

**Found by** a model testing the FoundationDB adapter. No release has it.

**Symptom.** After `fdbdr start` and a restart of one API node, the other answered every `GetRecords` of a new iterator with `ExpiredIteratorException`.

**Cause.** `fdbdr start` changes `\xff/metadataVersion`, so the starting node saw a restore, closed the shards and set the stream's `RestoredAt`. The running node issued iterators with the new value, and compared them with the descriptor in its cache.

**Fix.** An iterator that differs from the cached descriptor makes the node read the descriptor again.

**Test.** `TestReaderServesNewIteratorsAfterAnotherNodeClosesRestoredShards`. With the real tools, both nodes then returned every record.

**Not supported.** After `fdbdr abort`, a node on the destination recognized no restore and closed no shard. The manual says not to fail over to it.

**Cost.** One read for each iterator from before a restore.
