# A first attempt reports read units

**Found by** a model testing contention. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** The first and only attempt of a transaction commits, but its ConsumedCapacity has read units, as a retry's has.

**Cause:** the sender repeats the unanswered call, and finds the record of its own commit (internal/table/write/replay.go). That sets isReplay, which selects the replay's capacity (internal/table/write/result.go), although the client has sent no retry. By the code, the same holds for any commit whose reply is lost inside the cluster.

**Test:** [`contention/first_attempt_reports_read_capacity.py`](../../test/known-issues/contention/first_attempt_reports_read_capacity.py) is expected to fail.
