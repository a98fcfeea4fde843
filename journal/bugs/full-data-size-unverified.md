# A restore and a rebuild at 4 TB are unverified (open)

**Found by** a model comparing the measurements of 0.2.0 with the target size.

**State.** Open, and partly fixed.

**Symptom.** The largest run had 284 GB and no final check. A restore at 4 TB was estimated at 11 hours to 4 days.

**Cause.** A load of 4 TB would have taken about 1,600 core-hours. Each part of a restore read every log file.

**Fix.** [One run](../data-size.md#4-tb) has since loaded 4,036 GB on 228 small storage nodes. Its payments and a sample of the loaded ones were right. A backup's log files are [merged](../backup-log-merges.md).

**Still open.** No restore of that size, or from real S3, was timed. In that run an erased node's rebuild did not finish, and the change for that is checked only in a model. 4 TB has not run on 60 large store nodes.

**Test.** None at that size. `TestRestoreMakesFewRequestsForManyLogFiles` bounds the requests of a small restore.
