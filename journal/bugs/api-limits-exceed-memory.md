# An API node's limits summed to more than its memory

**Found by** a model reading the manual.

**Symptom.** The manual asked for 2 GiB. The default limit of 32,768 connections alone allowed 1.6 GiB, each thread added 32 MiB of slots, and garbage could double the total. This is calculated; no node was run to that point.

**Cause.** No limit of an API node depended on its memory.

**Fix.** Connections get a quarter of the machine's or cgroup's memory and slots an eighth. The runtime has a soft limit of three quarters. Less than 2 GiB counts as 2 GiB.

**Tests.** `TestDefaultLimitsOfAnAPINodeFitItsMemory` and `TestConnectionLimitFollowsItsMemory` check the limits, and `TestServingNodeAppliesItsSoftMemoryLimit` that a node sets the runtime's. None checks a node's resident size.

**Cost.** With 2 GiB, a node keeps 10,485 connections and at most 4,096 slots. It needs 6.25 GiB for 32,768 connections.
