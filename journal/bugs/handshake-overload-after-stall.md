# TLS handshakes kept a node overloaded after a stall (partly fixed)

**Found by** a model testing the store.

**Symptom.** Over HTTPS, goodput stayed near zero after a stall of 0.2 s. Over HTTP, an overloaded node kept half of its goodput.

**Cause.** A waiting call made its client open another connection, and the handshakes kept the calls waiting. A call was refused only after it had been read and verified.

**Fix.** New connections have a CPU budget, and small calls wait for a slot before their signature is verified. See [overload](../overload.md).

**Tests.** `TestHandshakesStayWithinTheirShareOfTheCPU`, and in the full fault set `TestHTTPSClientsRecoverFromStalls` and `TestOverloadKeepsThePaymentsShareAndEnds`.

**Still open.** Above half of a node's capacity, Go SDK clients with the default pool [recover slowly](../overload.md#higher-rates-and-refusing-connections-early). At 85% they got 0 to 29% of their rate ten seconds after a stall of 5 s. `TestGoSDKPoolRecoversFromAStallNearCapacity` in `internal/api` is an expected failure. It runs the SDK's connection pool and the node's connection budget against a simulated core. There, stalls of 0.2 and 1 s recover at up to 85% of the capacity, and one of 5 s at 30% but not at 50%.

**Tried: throttling the first calls of each connection of a batch.** A quick refusal removes the oldest call from the client's queue without closing the connection. These are the simulated shares of successful calls 5 s after the stall, in single runs:

| Refusals for each connection | 50% of capacity | 70% | 85% |
|---|---|---|---|
| 0 | 0 | 0 | 0 |
| 2 | 1.00 | 1.00 | 0 |
| 8 | 0.96 | 0 | 0 |
| 32 | 0.90 | 0.98 | 0 |
| 128 | 0.45 | 0.39 | 0.51 |

No count recovers at 85%, and each refuses calls of every client that connects during a backlog, well-configured ones included. Runs on real processes, on a busy machine, were inconclusive: p99 exceeded 1 s before the stall. Refusing only calls with an old `X-Amz-Date` did no better there. Dropped. HTTP/2, in which a timeout closes no connection, is untried.
