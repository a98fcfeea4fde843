# A forced recovery after slow clocks advances store time by their error

**Found by** a model reasoning about the [cluster time](../cluster-time.md).

**Symptom.** The voters' clocks are two days behind, the majority is lost, and the operator corrects the survivor's clock before `lamina recover`. A retry 5 s later applied a payment again, and stream records were trimmed within minutes.

**Cause.** The recovery must skip every lost version, so it skips the time since the last record's median. That includes the correction.

**Fix, for tokens.** A bucket was retained by wall time for at most a day of store time. It is now also retained while its expiry by wall time is at most 88 minutes away.

**Fix, for streams.** The recovery's [incarnation](../incarnation.md) records the skipped time, which the retention does not count. Skipping from the cluster time instead was rejected: the survivor cannot tell slow clocks from a cluster time that was ahead, and too short a skip reuses versions.

**Tests.** `TestForcedRecoveryAfterSlowClocksKeepsTokens` and `TestForcedRecoveryAfterSlowClocksKeepsStreamRecords` in `test/backup`.
