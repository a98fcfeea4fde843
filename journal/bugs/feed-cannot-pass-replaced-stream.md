# A feed cannot pass a replaced stream, or add a table

**Found by** a model testing the feed. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** After one of its tables is deleted and created again, the documented recovery of a feed fails for as long as it is tried.

**Cause:** internal/table/stream/feed_start.go (isCoveredBy) selects the ended stream for the number that feed.go reports, and no error names the start of the next stream.

**Test:** [`clients/feed_cannot_pass_recreated_table.py`](../../test/known-issues/clients/feed_cannot_pass_recreated_table.py) is expected to fail.

**Symptom:** The documented recovery of a feed fails after a table's stream was disabled and enabled again.

**Cause:** isCoveredBy (internal/table/stream/feed_start.go) selects the old stream for that number, and checkPosition (internal/table/stream/feed.go) then reports its end again.

**Test:** [`deployment/feed_recovery_after_stream_reenable_fails.py`](../../test/known-issues/deployment/feed_recovery_after_stream_reenable_fails.py) is expected to fail.

**Symptom:** A table that was created after a feed's saved cursor cannot be added to that feed: it is reported as trimmed.

**Cause:** internal/table/stream/feed_start.go (isCoveredBy) ignores Descriptor.IsFromTableCreation, which findOldestPosition in the same file uses.

**Test:** [`clients/feed_cannot_add_new_table.py`](../../test/known-issues/clients/feed_cannot_add_new_table.py) is expected to fail.
