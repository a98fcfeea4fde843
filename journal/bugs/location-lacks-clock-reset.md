# A lost cluster's backup may lack its last clock reset

**Found by** a model reasoning about the [cluster time](../cluster-time.md). **Open.**

**Symptom.** The clocks jump ahead, an operator resets the time, and the cluster is lost before the backup has written again. That takes about a second, unless the location is down. A restore to a second that the jump skipped then gives the state from before the jump, where it would otherwise be refused. A restore without `--time` has every saved write.

**Cause.** In the location, a jump and a downtime are the same skip. Only the record of the reset tells them apart.

**Why it is not fixed.** The command could write that record before it resets the time. Then a location that is down would prevent the reset, while the cluster refuses all writes. That was not built.

**Test.** `TestLocationRefusesASecondAfterAResetThatItHasNotReceived` in `test/backup` is expected to fail.
