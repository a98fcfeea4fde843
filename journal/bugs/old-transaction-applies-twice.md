# A PartiQL transaction of 0.2.0 applied twice after a table got another key

**Found by** a model reading the code, before 0.3.0 was released.

**Symptom.** Release 0.2.0 committed a transaction on two tables that had only an invocation id. After the upgrade, one table was created again with another key that its statement also fitted. The retry debited the other table again: 100 less 25 gave 50.

**Cause.** That release's digest [depends on the tables' keys](old-statement-reported-as-failed.md). The retry was refused only if it no longer fitted them.

**Fix.** Such a retry gets `OutcomeUnknown` if no record is found and any table was deleted recently. A single statement still runs: its first effect was deleted with its table.

**Test.** `TestRetriedTransactionIsNotAppliedAfterATableOfAnEarlierReleaseGetsAnotherKey`, on the rows of 0.2.0.

**Cost.** For 44 to 88 minutes after the upgrade, and only after a recent deletion, that includes retries whose first attempt wrote nothing. A transaction with a `ClientRequestToken`, which SDKs add by themselves, is not affected.
