# A step back of the clock hid a failed backup from the status

**Found by** a model testing the backup.

**How it showed.** The location was down, and the clock stepped back by five minutes. After 50 s the status was healthy, while a restore to the latest time returned 503.

**Cause.** The lag was the present time minus the last saved second, which is negative after such a step.

**Fix.** The lag is at least the time that the versions since the last saved step represent.

**Test.** `TestClockStepBackHidesNoFailureOfTheBackup` in `test/backup`.
