# TLS handshakes kept a node overloaded after a stall (partly fixed)

**Found by** a model testing the store.

**Symptom.** Over HTTPS, goodput stayed near zero after a stall of 0.2 s. Over HTTP, an overloaded node kept half of its goodput.

**Cause.** A waiting call made its client open another connection, and the handshakes kept the calls waiting. A call was refused only after it had been read and verified.

**Fix.** New connections have a CPU budget, and small calls wait for a slot before their signature is verified. See [overload](overload.md).

**Tests.** `TestHandshakesStayWithinTheirShareOfTheCPU`, and in the full fault set `TestHTTPSClientsRecoverFromStalls` and `TestOverloadKeepsThePaymentsShareAndEnds`.

**Still open.** Above half of a node's capacity, Go SDK clients with the default pool [recover slowly](overload.md#higher-rates-and-refusing-connections-early). At 85% they got 0 to 29% of their rate ten seconds after a stall of 5 s. The test of stalls uses a light load, so it does not cover this.
