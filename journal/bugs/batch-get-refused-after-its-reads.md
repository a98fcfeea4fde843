# BatchGetItem is refused after its reads, which sustains an overload

**Found by** a model testing the limits. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** 400 clients that call BatchGetItem on items of 7 kB make small payments fail, and nearly all of their own reads are wasted.

**Cause:** readHeads (internal/table/read/read.go) prepays 1 KiB for each key, so the call is interactive while it reads all 700 kB, in the messages that payments share. Only then does Spend (read.go) make it batch work. It waits with its rows, so 45 such calls fill the quarter of the memory for waiting calls, and admitBulk (internal/admission/bulk.go) refuses each further one at once, after its read. Those reads keep the store's queue long, which holds the rate of batch work at its minimum (internal/admission/batch.go), so the waiting calls do not drain. The rate thus limits the answers but not the reads.

**Test:** [`limits/batch_get_flood_fails_payments.py`](../../test/known-issues/limits/batch_get_flood_fails_payments.py) is expected to fail.

**Symptom:** After a stall of the store of 2 s, a BatchGetItem load that it had served in full fails payments until that load stops.

**Cause:** that of batch_get_flood_fails_payments.py. A call reads all its items before it is admitted as batch work (internal/table/read/read.go), and is refused at once if the queue is full (internal/admission/bulk.go). The stall's backlog fills that queue. Each retry then repeats the whole read, and those reads hold the rate of batch work at its minimum (internal/admission/batch.go), far below the arrivals.

**Test:** [`limits/short_stall_starts_lasting_overload.py`](../../test/known-issues/limits/short_stall_starts_lasting_overload.py) is expected to fail.
