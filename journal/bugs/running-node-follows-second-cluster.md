# Running storage nodes followed a second cluster

**Found by** a model reviewing the fix of [the second `init`](second-init-adopts-old-directories.md), and shown in a simulated cluster.

**Symptom.** The voters started on empty directories and got a restored cluster, while the first cluster's storage nodes kept running behind a partition. When it healed, those nodes took the second cluster's order for their own. After the voters returned to their directories, no row was readable.

**Cause.** A node checked the group id only where it learned addresses. Calls to the addresses that it already had carried none.

**Fix.** Subscriptions, reads of the order or its position, reports and registrations carry the group id, and fail if it differs.

**Test.** `TestRunningNodesIgnoreASecondClusterAtTheirVotersAddresses`.

**Cost.** One more field in five messages.
