# On FoundationDB, a node kept stale caches across `fdbrestore`

Found by a model testing the store.

**Symptom.** The key space was cleared and restored while an API node ran. A table created afterwards with a `KEYS_ONLY` stream returned records marked `NEW_IMAGE`.

**Cause.** A restore rewinds the id counters, so a new stream got the id of one that the node had cached. Store time also went back.

**Fix.** A client that reads a store time below one it had already seen refuses all calls, stops writing clocks, and logs that it needs a restart. A node that is cut off from the clear until store time has passed its old value would not notice, so the manual also says to stop the nodes first.

**Test.** `TestStoreRefusesCallsOnceItsDataIsReplaced`, on FoundationDB. With the nodes stopped, a restore into a new cluster replayed its tokens and continued its stream in order.

**Cost.** Clearing a test cluster needs a restart of its API nodes.
