# `backup restore-table` lost the S3 location's endpoint and region

Found by a model testing the store.

**Symptom.** Without `--backup-url`, the command addressed the bucket's name at AWS's default endpoint and region, and failed. `lamina status` printed the same incomplete URL. No data was lost.

**Cause.** The cluster stores the location as `Location.String` prints it, which omitted the query and did not escape the prefix.

**Fix.** `String` returns a URL that opens the same location. An endpoint with a password is refused, so that the status cannot show one. The check for overlapping buckets still ignores the endpoint.

**After an upgrade.** Only a running chain stored the URL, so a cluster that 0.2.0 left without one kept the incomplete URL until its next backup. An idle coordinator now replaces it, if its own location has the same bucket and prefix.

**Test.** `TestS3LocationOpensAgainFromItsURL`, `TestS3EndpointWithCredentialsIsRefused` and `TestS3URLOfRelease020IsMigratedWhileNoChainRuns`.
