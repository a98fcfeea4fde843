# A drain left a gap in the backup

Found by a model testing the operator's tools.

**Symptom.** Two nodes were drained while the backup's location was down for under a minute. No time of that outage could be restored.

**Cause.** A log node left once the trim version had passed its batches, although it held them for the backup, which reads only from members.

**Fix.** Each log node reports its hold, and a live one leaves only when the hold has passed its batches or expired.

**Cost.** A drain takes up to 5 minutes longer while the backup is behind. A new field in the node's report.

**Tests.** `TestDrainedNodeStaysWhileTheBackupHoldsItsBatches`.
