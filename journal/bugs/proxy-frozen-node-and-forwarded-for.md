# HAProxy held calls for 60 s, and passed on a forged address

Found by a model testing the store.

**Symptom.** Calls to a frozen API node took 60 s. The audit log's `forwarded_for` was absent, or whatever the client had sent.

**Cause.** `timeout server` was three times a node's own timeouts, and the configuration neither set nor removed `X-Forwarded-For`.

**Fix.** The timeout is 22 s, just above the node's 20 s, and the header is replaced by the client's address. `on-marked-down shutdown-sessions` would end the calls sooner, but a draining node is marked down too, so it would abort calls in every rolling restart.

**Test.** `TestHAProxyTimeoutIsJustAboveTheNodes` and `TestHAProxyReplacesForwardedFor` in `test/sdk`.

**Cost.** An operator who raises `--request-timeout` or `--transfer-timeout` must raise `timeout server` too. A client that signs its own `X-Forwarded-For` gets `InvalidSignatureException`.
