# On FoundationDB, `lamina verify` published its machine's clock

Found by a model testing the store.

**Symptom.** Beside one API node, `lamina verify` ran on a machine whose clock was an hour ahead. Every write got `ServiceUnavailable` until 10 s after it exited. With no API node, the command advanced store time.

**Cause.** Operator commands opened the store as an API node does, which always started to publish [clock samples](../foundationdb-adapter.md#wall-time) and to advance store time.

**Fix.** Commands use `NewCommandStore`, which does neither. It can still commit, because `lamina bench` loads data through it. On real processes, no write was refused and no key changed.

**Test.** `TestCommandStoreWritesNoClock`, on FoundationDB.
