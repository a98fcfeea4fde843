# TLS handshakes starved the calls of a node

**Symptom.** `TestOverloadKeepsThePaymentsShareAndEnds` (one thread, one slot, RSA 4096) often had 0 to 16 successful calls of 4,500 on a busy machine, and fails at 0. In its first 3 s the node answered 4 calls, and its metrics took 2.5 s. Between two batches of handshakes it answered 200 calls a second.

**Cause.** The connection budget bounds the handshakes' CPU time, but not how many are runnable. The Go scheduler has no priorities, so each time the event loop woke, it waited for all of them. The call with the slot needs several such steps. If the process got less than 80% of a core, the budget exceeded its CPU time, and the run queue grew without a bound.

**Fix.** A handshake computes only with a permit. There are permits for four fifths of the threads, or one. The listener accepts a connection only after the handshakes that wait have had theirs.

Three alternated runs on four cores of a machine with a load average of 95 to 150:

| | Successful calls | Worst recovery in `TestHTTPSClientsRecoverFromStalls`, s |
|---|---|---|
| 0.3.0 | 81, 46, 254 | 4, 9, 4 |
| Before | 9, 8, 331 | Not run |
| With the permits | 110, 227, 33 | 4, 4, 3 |

**Test.** `TestConcurrentHandshakesAreBoundedAndDelayAccepts`.

**What remains.** After the first 2 s, the client gives each free connection to a call that is about to time out. That is the [open issue of its pool](handshake-overload-after-stall.md).
