# The fraud-check example skipped a whole expired stream

Found by a model reading [an earlier fix](bug-fraudcheck-skipped-payments.md).

**Symptom.** The consumer finished a stream and was stopped. A second stream was enabled, got payments, was disabled and expired. The restarted consumer continued with the third stream, and those payments got no verdict and no error.

**Cause.** It took the oldest listed stream after its own for the successor, but no call lists an expired stream.

**Fix.** It advances only if its own stream is still listed, or if it saw within the last minute that the table had no later stream. Otherwise it exits with an error that names both labels.

**Test.** `TestConsumerFailsIfAStreamExpiredBetweenTwoRuns` in `examples`.

**Cost.** The protocol shows the same listing whether or not a stream lay between the two. So a consumer that was stopped while its finished stream expired and the next was enabled also exits when it missed nothing. One write to its progress item resumes it. That case was part of `TestConsumerRestartsAfterItsFinishedStreamExpired`, and is now the expected failure `TestConsumerThatMissedNothingContinuesWithTheNextStream`.
