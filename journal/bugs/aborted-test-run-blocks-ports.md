# An aborted test run failed every later run

Found by a model reviewing [the tests' port reservation](cluster-tests-unlocked-ports.md). Only tests were affected.

**Symptom.** After a timeout of the test binary of `cmd/lamina`, later tests failed with "address already in use". Any other listener on their ports had the same effect.

**Cause.** The test's `lamina cluster` outlived the binary. `laminatest.ReservePorts` checked only the lock of a block, and so returned the same block again.

**Fix.** On Linux the processes of these tests and of the browser test get SIGTERM when the binary exits. SIGKILL would leave a cluster's nodes running. `ReservePorts` binds each port while it holds the block's lock, and skips the block if one is in use. It does not listen on them, because a child that is being started would keep such a socket open until its `exec`.

**Tests.** `TestBlockWithAListenerIsSkipped` and `TestChildGetsSIGTERMWhenTheTestBinaryIsKilled`.

**Limits.** Linux can send that signal twice, and a second one ends `lamina cluster` before it has stopped its nodes. They remained in 10 of 12 killed runs; the next run skipped their block and passed each time.

A run that is killed while SeaweedFS runs leaves `/tmp/seaweedfs-*.sock`. The S3 tests of another user then fail until those files are deleted.
