# A lost checkpoint made repeated seconds restorable

**Found by** a model reading the backup, and then shown by a test.

**How it showed.** The clock stepped back, and later the cluster and the chain's checkpoint were lost. `lamina restore --time` accepted a second that the clock had passed twice.

**Cause.** In the location, only the checkpoint had the chain's skips and repeats.

**Fix.** The coordinator also writes them to `clocks/CHAIN/record` when they change. A reader uses that file if the checkpoint is missing or damaged.

**Test.** `TestLostCheckpointLeavesARepeatedSecondRefused` in `test/backup`.

**Cost.** One more file for a chain that has seen a downtime or a clock step, and one more write in a round that changes it.

**Limits.** If both files are lost, such a second is accepted, as before. No audit checks the copy.
