# Tests of clusters used ports without a lock

**Found by** a model reading the tests after [the S3 server's failure](s3-test-server-ports.md). No failure was seen.

**Cause.** Three tests of `cmd/lamina` probed for free ports, closed them, and had a child process bind them later. Two searched overlapping ranges in parallel, and one left its ports free during restarts. The browser test used fixed ports, which two runs would share.

**Fix.** All four use `laminatest.ReservePorts`.

**Test.** `TestReservedPortsAreDisjointAndNotEphemeral`.
