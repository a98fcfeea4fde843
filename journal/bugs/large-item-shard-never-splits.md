# A shard of large items never splits

**Found by** a model testing the feed. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** With items of 300 kB, a shard that gets 1.2 pages a second never splits, so a consumer of one page a second falls behind.

**Cause:** internal/table/stream/load.go sets the threshold four standard deviations above 0.8 pages a second, and a record's weight widens them. For a record of half a page that is 1.3 pages a second over 30 s, and for a third of a page 1.2. internal/table/maintenance/shards.go has no window longer than 30 s, so a steady load below that never splits.

**Test:** [`feed/large_item_shard_never_splits.py`](../../test/known-issues/feed/large_item_shard_never_splits.py) is expected to fail.
