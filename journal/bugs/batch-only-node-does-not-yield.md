# An API node with only batch work does not yield to other nodes' payments

**Open.** `TestNodeWithOnlyBatchWorkYieldsToThePaymentsOfAnotherNode` is an expected failure. 0.3.0 passed this case.

**Symptom.** Scans on one API node fill a resource of the store that the payments of another node need. Those then take over twice their quiet latency.

**Cause.** A node limits batch work for a queue only while it has interactive calls itself. [Fair queueing](../fair-queueing.md) removed the reports through which a node learned of the others' calls. In the built-in store, bulk reads have their own windows and leave a thread to small reads, and a store that falls behind still slows every node. That protection is not measured on separate machines.

**Workaround.** Send batch work through the same API nodes as the payments.

**Options.** Yielding to every queue would slow a scan on an idle cluster, since it waits behind itself. Instead, a storage node could report the recent wait of its small reads in each reply to a bulk read.
