# An API node with only batch work does not yield to other nodes' payments

0.3.0 passed this case, and no release had the bug.

**Symptom.** Scans on one API node fill a resource of the store that the payments of another node need. Those then take over twice their quiet latency.

**Cause.** A node limits batch work for a queue only while it has interactive calls itself. [Fair queueing](../fair-queueing.md) removed the reports through which a node learned of the others' calls. In the built-in store, bulk reads have their own windows and leave a thread to small reads, and a store that falls behind still slows every node. That protection is not measured on separate machines.

**Fix.** [The heartbeat](../api-heartbeat.md) carries each node's rate of interactive calls. While another node has some, batch work yields to a queue at the storage nodes, but not to one for its own CPU. On FoundationDB no node measures the store's queue, so this has no effect there.

**Rejected.** Yielding to every queue would slow a scan on an idle cluster, since it waits behind itself. A storage node could report the wait of its small reads with each bulk read, which reacts faster but adds to the read path.

**Test.** `TestNodeWithOnlyBatchWorkYieldsToThePaymentsOfAnotherNode` and `TestBatchWorkYieldsOnlyTheStoreToAnotherNodeAndOnlyWhileItHasPayments`.
