# The examples took a truncated reply for a permanent error

Found by a model testing the store.

**Symptom.** `examples/fraudcheck` exited when a connection closed inside the body of an HTTP 400, such as the routine cancellation beside a second instance. No verdict was lost.

**Cause.** `IsTransient`, which `examples/payment` uses too, looked only at the status.

**Fix.** A network error or an unexpected end of the body is transient, whatever the status.

**Test.** `TestStatus400IsTransientOnlyIfItsBodyIsLost`.
