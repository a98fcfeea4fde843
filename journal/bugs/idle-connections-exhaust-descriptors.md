# Idle connections used up an API node's file descriptors

**Found by** a model testing the store.

**Symptom.** With 20,000 idle connections, a node could not reconnect to the store. 15,000 slow uploads failed payments.

**Cause.** The node accepted connections without limit.

**Fix.** A connection limit reserves descriptors for the store and for files. At the limit, the node closes the connections that have gone longest without an authenticated call. Beside [either input](../overload.md#other-inputs) no call failed, in one run each.

**Test.** `TestConnectionLimitClosesUnusedConnectionsAndKeepsWorkingOnes`.
