# A wrong summary survived the restart after a mismatch

**Problem.** After a sampled read differs from Pebble's, the node disables its resident reads, and the alert tells the operator to restart it. That discards all resident metadata except the summaries, which are files. One that is wrong when it is built, as after a fault of the memory, has a valid checksum. So the restart would load it again, and scans would lack rows until another sample met them. A review found this; no run has produced a wrong summary.

**Fix.** `DisableResidentReads` deletes the file of each loaded summary. Building them again takes about 1 CPU-second per GB. The mismatch does not show which table was at fault, so all are deleted.

**Test.** `TestWrongSummaryDoesNotSurviveAMismatchAndARestart` saves a wrong summary with a valid checksum.
