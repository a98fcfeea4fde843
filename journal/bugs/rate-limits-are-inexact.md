# Rate limits miss calls, and keep a debt

**Found by** a model testing the limits. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** Updates of a hot item exceed the table's MaxWriteRequestUnits by the item's size in kB.

**Cause:** the reply of a forwarded call has no usage (internal/table/write/forward.go), and the owner charges nothing. So chargeUsage (internal/table/write/usage.go) charges the item in the request, which for an update or a delete is only its key. By the same code such a call charges no index. That was not run.

**Test:** [`limits/forwarded_writes_exceed_table_limit.py`](../../test/known-issues/limits/forwarded_writes_exceed_table_limit.py) is expected to fail.

**Symptom:** With more than 256 rate-limited access keys or tables in use on a node, their limits no longer hold for the cluster.

**Cause:** a heartbeat keeps only the 256 demands with the most attempts, and the summary 1,024 (internal/heartbeat/load.go, sender.go). For any other, limiter.getRate (internal/admission/limit.go) gives each node the whole limit. journal/api-heartbeat.md mentions only the 1,024. getRate also favours a node whenever its peers used nothing in their last 500 ms, so small limits are exceeded with one key too: on six nodes, limits of 1, 2, 5 and 10 gave 2.7, 3.8, 7.2 and 12.4 a second.

**Test:** [`limits/many_rate_limits_are_per_node.py`](../../test/known-issues/limits/many_rate_limits_are_per_node.py) is expected to fail.

**Symptom:** After one large read, an API node refuses a table for minutes, while the table stays below its OnDemandThroughput.

**Cause:** the debt stays on the node that served the call, and is bounded by 60 s of the whole limit (internal/admission/limit.go). It is repaid only at that node's rate, which is what the other nodes leave (limit.go). They do not learn of the debt.

**Test:** [`limits/limit_debt_outlasts_a_minute.py`](../../test/known-issues/limits/limit_debt_outlasts_a_minute.py) is expected to fail.
