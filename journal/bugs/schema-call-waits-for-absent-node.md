# A schema call waited for moves that could not start

With one of three storage nodes down, each `CreateTable` with `WarmThroughput` took 3.0 s instead of 8 ms. With all three up it took 0.1 to 0.2 s. Never released.

**Cause.** The call [waits until its ranges are spread](../spreading.md). A range waits for scattering until there is a node for each replica.

**Fix.** Nothing is awaited unless more storage nodes are up than a range has replicas.

**Test:** `TestWaitUntilSpreadReturnsIfTooFewNodesAreUp`.
