# An update created an item with no index entry

**Found by** a model testing the store.

**Symptom.** On a table with an inverted index, PutItem refused a partition key of 1,100 bytes, which is too long for the index's sort key. UpdateItem and a transaction's Update stored the same item, and the index never had it.

**Cause.** An update checks only the index keys that it changes, since an item that is older than an index may keep an invalid one. For a missing item it took the key as the old item, so the key attributes counted as unchanged.

**Fix.** A new item is compared with an empty one. An item that was already stored this way is treated as one that is older than its index: it stays, and has no entry.

**Test.** `TestEveryWayToCreateAnItemChecksItsIndexKeys`.
