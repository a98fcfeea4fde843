# A webhook feed kept the alert for writes without a token firing

Found by a model testing the deployment. The alert then hid the clients that it is meant to find.

**Cause.** The feed saved its cursor with no invocation id. Those writes are conditional, so a retry was always safe.

**Fix.** Each call of a `lamina` command to an API node has an invocation id.

**Cost.** One header.

**Test.** `TestEachEndpointCallHasItsOwnInvocationID`.
