# UpdateContinuousBackups reported "wrote nothing" after its commit

Found by a model testing the store.

**How it showed.** Two of three store nodes were paused 0.3 s after a call that lowered the recovery period. The call answered 503, "This attempt wrote nothing", and the period had changed.

**Cause.** After the commit, the call returned the error of a separate read that described the setting.

**Fix.** The transaction builds the response. The later read only adds the restorable times, has its own timeout, and cannot fail the call. The other schema calls already ignore the errors of what they do after their commits.

**Test.** `TestRecoveryChangeSucceedsIfTheStoreStopsAfterItsCommit` in `test/backup`.

**Cost.** None.
