# The fraud-check example skipped a whole expired stream

Found by a model reading [an earlier fix](fraudcheck-skipped-payments.md).

**Symptom.** The consumer finished a stream and was stopped. A second stream was enabled, got payments, was disabled and expired. The restarted consumer continued with the third stream, and those payments got no verdict and no error.

**Cause.** It took the oldest listed stream after its own for the successor, but no call lists an expired stream.

**Fix.** It advances only if its own stream is still listed, if it saw within the last minute that the table had no later stream, or if the next stream names its own as the previous one. Otherwise it exits with an error that names both labels.

The first fix lacked the third case. DynamoDB's protocol shows the same listing whether or not a stream lay between the two, so a consumer that had missed nothing exited too. A stream now stores its predecessor's label, and DescribeStream returns it as `PreviousStreamLabel`.

**Tests.** `TestStreamOfARecreatedTableNamesThePreviousStream`, and `TestFeedEndsWithAStreamAndNeverCrossesTheGap` for the [feed](../transaction-feed.md), which the example now reads.

**Cost.** An optional member in a stream's descriptor and in DescribeStream's response, which SDKs ignore.

**Limit.** The store keeps nothing of a deleted table once its streams have expired. If a table of that name gets its first stream only then, nothing can tell what a stopped consumer missed, and it exits. So it does at a stream that 0.2.0 enabled. One write to its progress item resumes it.
