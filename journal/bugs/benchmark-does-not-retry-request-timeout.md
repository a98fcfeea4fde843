# The benchmark reported a retryable error as a violation

**Found** in an [overloaded run](../where-the-time-goes.md#release-040) of 1,860,000 calls a second. Five payments got `RequestTimeoutException`, and the check `valid-response` reported them. The checks of the data found nothing.

**Cause.** The generators opened more connections than the API nodes' limit, and `lamina_api_shed_connections_total{cause="limit"}` rose by 76 a second on each node. A node then closes connections that wait for a request, and answers one that has partly arrived with HTTP 408. That is the probable source of the five, since the generator abandons an attempt long before the transfer timeout. Such a request has not run, and the AWS SDK for Go retries the error. The generator took it as final.

**Fix.** The generator counts it as a refused attempt, and retries. So it still counts against the gates, and a payment that committed despite it fails `applied-once` unless a retry is acknowledged.

**Test.** `TestThrottlingEndsCallOnlyIfNothingCanHaveCommitted`.
