# Three details of the feed differ from the manual

**Found by** a model testing the feed. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** With --cursor-file and a slow reader of the pipe, a kill repeats a whole batch, not the last second.

**Cause:** internal/follower/lines.go saves the cursor only after WriteBatch has written all lines of the batch.

**Test:** [`feed/cursor_file_lags_slow_reader.py`](../../test/known-issues/feed/cursor_file_lags_slow_reader.py) is expected to fail.

**Symptom:** GetTransactions refuses interval bounds that have the documented form of a sequence number.

**Cause:** internal/table/stream/position.go parses the last 10 digits as a 32-bit number.

**Test:** [`clients/feed_refuses_computed_interval_bound.py`](../../test/known-issues/clients/feed_refuses_computed_interval_bound.py) is expected to fail.

**Symptom:** The feed gives the writes of one BatchExecuteStatement as several lines, in another order than the call's.

**Cause:** each statement of a batch runs as a write of its own, with its own commit (docs/guide/partiql.md, Batches).

**Test:** [`clients/feed_divides_statement_batch.py`](../../test/known-issues/clients/feed_divides_statement_batch.py) is expected to fail.
