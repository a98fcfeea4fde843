# A lost cluster's backup may lack its last clock reset

**Found by** a model reasoning about the [cluster time](../cluster-time.md). **Open.**

**Symptom.** The clocks jump ahead, are corrected, and the cluster is lost before the backup has written again. That takes about a second, unless the location is down. A [saved correction](restore-after-clock-correction.md) suffices, with or without a reset. A restore to a second that the jump skipped then gives the state from before the jump, where it would otherwise be refused. A restore without `--time` has every saved write.

**Cause.** In the location, a jump and a downtime are the same skip. Only the record of the correction or of a reset tells them apart.

**Why no fix exists.** Let the location be down from before the correction. It then has the same files as that of a cluster which was down for the skip and was never reset, and whose skipped seconds must restore. There are two ways out, and both cost more than the bug:

- The command could write its record before it resets the time. A location that is down would then prevent the reset, while the cluster refuses all writes.
- `lamina restore` could refuse every skipped second, and so every second of every downtime.

An [incarnation](../incarnation.md) does not help, since it is lost with the cluster.

**Test.** `TestLocationRefusesASecondAfterAResetThatItHasNotReceived` in `test/backup` is expected to fail.
