# Concurrent CreateTable calls fail each other

**Found by** a model testing the deployment. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** 200 concurrent CreateTable calls collapse into retries: most time out, and up to two thirds fail all ten attempts.

**Cause:** every CreateTable reads and writes one id counter (internal/table/control/table.go), so one attempt of each round commits. kv.RunTransaction (internal/kv/transaction.go) repeats all the others at once, with their reads, until their deadline. Nothing queues a node's schema calls.

**Test:** [`deployment/concurrent_create_table_collapses.py`](../../test/known-issues/deployment/concurrent_create_table_collapses.py) is expected to fail.
