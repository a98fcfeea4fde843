# The tests' S3 server sometimes did not start

**Found by** CI: `TestS3` failed with "connection refused" after 60 s.

**Cause.** The tests' setup chose the server's eight ports by listening on port 0 and closing, eight times. The kernel can return a closed port again: 71 of 20,000 such sets held a port twice. SeaweedFS then exits with "address already in use". Of 960 starts under load, 8 failed, each with a repeated port. Any other listener or outgoing connection could also take a port in the two seconds before the server bound it. The setup discarded the server's output and ignored its exit, so that run of CI does not show which of the two happened.

**Fix.** `laminatest.ReservePorts` gives a test a block of ports below the ephemeral range, locked against other test processes, as the fault tests already had. The setup reports the server's exit at once, with its output, and removes the Unix sockets that the server leaves in `/tmp`.

**Limit.** Those sockets are named by port, so two test runs in separate network namespaces must not share `/tmp`.

**Tests.** `TestReservedPortsAreDisjointAndNotEphemeral` and `TestExitDuringStartupIsReportedWithOutput`.
