# A node with many corrupt tables never finished a flush

Found by a model testing the store.

**Symptom.** A node with 129 corrupt tables reopened its database again and again, and repaired nothing in 70 s.

**Cause.** To choose a flushed table's level, Pebble reads any table that encloses it, and an unreadable block fails the flush. After the reopening the node replays the same writes, and meets the same block. A repair commits with a flush and removes one span, so damage elsewhere kept it from committing. With one replica, a single block was enough.

**Fix.** A node that reopens with known damage writes each flush as one table that ends with the engine's highest key. No table encloses that one, so Pebble reads none.

**Tests.** `TestWriteToDamagedKeysIsFlushedBeforeTheirRepair`, `TestSingleTableFlushesMatchModel`. The original run was not repeated. With 79 corrupt tables under light load, in one run each, a node reopened three times before the fix and once after it, and was repaired both times.

**Cost.** Until the repair ends, compactions of level 0 are larger; not measured.
