# The admin port refused a health check without a Host header

Found by a model testing the clients.

**Symptom.** HAProxy marked every node as down if the admin port had no token file.

**Cause.** Without tokens, the port requires a loopback name in `Host`, against DNS rebinding. HAProxy's default check sends no such header.

**Fix.** A request without the header is served. A browser always sends it.

**Test.** `TestRequestWithoutHostIsServedWithoutATokenFile` in `internal/admin`.

**Cost.** None.
