# A forwarded transaction that needs over 2 s never commits

**Found by** a model testing the write path. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** A transaction that needs over 2 s never commits if it has a hot item and arrives at a node other than that item's owner.

**Cause:** the owner gives a forwarded call forwardedCallTimeout, 2 s (internal/table/write/forward.go). The member then leaves its queue, its group drops it before the commit (write/attempt.go), and the sender forwards it again from the start (forward.go). Each repetition reads all chunks again, ahead of the fee account's other writes.

**Test:** [`core/slow_forwarded_transaction_never_commits.py`](../../test/known-issues/core/slow_forwarded_transaction_never_commits.py) is expected to fail.
