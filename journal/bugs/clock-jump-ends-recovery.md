# A clock that was briefly wrong ended the earlier recovery

Found by a model testing the store.

**How it showed.** After the clock had been 40 days ahead for 4 s, no earlier time was restorable. A test then showed that after a clock that was a day behind, a restore to an earlier time returned a later state.

**Cause.** The horizon, and the expiry of a deleted table's setting, followed the wall time and could not be undone. A chain also claimed every second over which its clock had jumped.

**Fix.** The horizon falls again when the clock steps back. A setting expires only when its version is old enough, and its start is compared by version too. A chain does not restore a skipped interval in which another chain ran. Three versions of that record each missed a case, and [one rule](short-clock-step-restores-later-data.md) has replaced them.

**Test.** `TestWrongClockLeavesTheEarlierTimesRestorable`, `TestDowntimeKeepsTheRecordOfAClockJump` and `TestClockThatIsCorrectedInTwoStepsLeavesTheEarlierTimesRestorable` in `test/backup`.

**Cost.** Optional members in chains, settings and the coordinator's state.
