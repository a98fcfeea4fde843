# A restore returns later data after a clock was just over a minute behind

**State.** Open; no fix has been tried.

**Found by** a model testing the backup.

**How it showed.** After the clock of `lamina dev` was 62 s behind for 6 s, a restore to an earlier second had later writes. With 80 s it was right.

**Cause.** From reading: the step starts a new chain. At the correction a round ends 5 s into the jump, and the remaining 57 s are too few for a skip, so the new chain claims the old one's seconds.

**Fix to try.** End the round before the jump, and record shorter skips.

**Test.** `test/known-issues/short_clock_step_restores_later_data.py` is expected to fail.
