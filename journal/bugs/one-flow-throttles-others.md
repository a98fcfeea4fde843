# One flow of calls throttles the others

**Found by** a model testing the limits. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** Stream consumers with a backlog take an API node's memory ahead of interactive calls, which are then throttled.

**Cause:** a page that has waited for its LimitDelay, at most 1 s, gets PriorityHigh (internal/admission/ticket.go, from internal/table/stream/cost.go), and a recent page has it at once (cost.go). dispatchClasses (internal/admission/bulk.go) serves classHigh strictly before classModerate, stops at its first waiter that does not fit, and lets it fill three quarters of the memory where classModerate stops at half. Fair queueing applies only within a class.

**Test:** [`limits/consumer_backlog_throttles_transactions.py`](../../test/known-issues/limits/consumer_backlog_throttles_transactions.py) is expected to fail.

**Symptom:** A low-priority batch job on a slow link limits an idle API node to one interactive bulk call at a time.

**Cause:** bulkQueue.getStartLimit (internal/admission/bulk.go) lets a call of any class fill all of maxBytes whenever runningCount is 0. An unsent response is not running (settleReservation, bulk.go), so low-priority calls start one after another until their responses hold up to 256 MiB. Above 128 MiB, an interactive call also starts only while runningCount is 0.

**Test:** [`limits/slow_batch_client_throttles_transactions.py`](../../test/known-issues/limits/slow_batch_client_throttles_transactions.py) is expected to fail.

**Symptom:** One access key's flood of Scans fills the queue for memory, and other keys' calls are then refused without a wait.

**Cause:** admitBulk (internal/admission/bulk.go) has one budget for all waiting calls, first come first served, and refuses a call that does not fit in it, whatever its flow or class. The flood keeps it full, so the fair queue never sees the other flows.

**Test:** [`limits/scan_flood_refuses_other_flows.py`](../../test/known-issues/limits/scan_flood_refuses_other_flows.py) is expected to fail.
