# The admin certificate expired without a warning

Found by a model testing the deployment. HAProxy verifies that certificate in its health checks, so it then refused every call, while the status said HEALTHY.

**Cause.** Only the node certificate and the one that clients see were checked, and of the latter only the leaf.

**Fix.** The status, a metric and an alert cover the admin certificate, also one that cannot be loaded. For it and for the clients' certificate, the expiry is the earliest in the chain.

**Cost.** The files are read once more for each scrape and each status.

**Tests.** `TestAdminCertificateExpiryIsReported`, `TestAlertsFireWhenExpected`.

**A regression.** The first fix took the earliest expiry in the file. A model testing it showed that an expired cross-signature of the root, as public authorities have shipped, made the status NOT HEALTHY. Only the leaf and its issuer count now; see `TestChainExpiresWithItsIssuerButNotWithACrossSignature`.

**Still open.** The feed's client certificate has no warning. `LaminaConsumerStopped` sums by table, so other consumers hide a stopped one from it; the status names that. Neither has a test.
