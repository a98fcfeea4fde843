# The Kinesis adapter read nothing in a GovCloud or China region

**Found** by a model testing the clients. With the region `us-gov-west-1`, the documented consumer never got a shard.

**Cause.** The adapter rebuilds a stream's ARN with the partition of its region, and Lamina refused every partition but `aws`.

**Fix.** An ARN may also name the partition of its region. Lamina's own ARNs keep `aws`, since programs have stored them.

**Cost.** None.

**Test.** `TestTableARNMayNameThePartitionOfItsRegion` in `internal/table/resource`.
