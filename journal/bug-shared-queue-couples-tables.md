# A batch job delays another table's payments

**State.** Open; no fix has been tried.

**Found by** a model testing tables.

**How it showed.** Transfers among three hot accounts went from a p99 of 34 ms to 2.5 s beside a job whose transactions conflict on large items of another table.

**Cause.** Every call with two comparably contended items goes to one queue for all tables.

**Fix to try.** Separate that queue by tables and cost. On FoundationDB, `pausePolicy` must still be able to name its competitor.

**Test.** `test/known-issues/shared_queue_couples_tables.py` is expected to fail.
