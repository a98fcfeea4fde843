# A restore gave another time or another cluster

**Found by** a model testing the store.

**Symptom.** A backup that was created during a 330 s outage of the location had a balance written 20 s after the call. With a shared location, `lamina restore --time` restored another cluster and exited with 0.

**Cause.** The backup's job took the chain's earliest time if the requested one was missing. The restore required `--source` only if several clusters had the requested time.

**Fix.** Neither substitutes another state, and a shared location always needs `--source`. A [later fix](backup-state-fixed-after-the-call.md) makes CreateBackup store its state in the call, or fail.

**Tests.** `TestSharedLocationAlwaysNeedsASource`, and `test/backup/state_test.go`.
