# The status promised a restore from a location that was gone

**Found by** a model that operated a cluster from the manual.

**Symptom.** Below the problem "the backup has failed", the Backup row still said that the location "restores" an interval.

**Cause.** The row is built from the state in the store, which records what was written.

**Fix.** While the backup's last round has failed, the row says so, and gives the interval only as what the location held.

**Test.** `TestStatusPromisesNoRestoreFromAFailingLocation`, which failed before.
