# On FoundationDB, `lamina verify` publishes its machine's clock (open)

**Found by** a model testing the store.

**State.** Open. No fix was attempted.

**Symptom.** Beside one API node, `lamina verify` ran on a machine whose clock was an hour ahead. Every write got `ServiceUnavailable` until 10 s after it exited. With no API node, the command advanced store time. It showed in 4 of 4 runs of 0.2.0.

**Cause.** Operator commands open the store as an API node does, which always starts to publish [clock samples](foundationdb-adapter.md#wall-time) and to advance store time.

**Possible fix.** A read-only store for these commands.

**Test.** None.
