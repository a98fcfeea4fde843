# A backlog blocked a slow webhook for good

**Found by** a model testing the feed.

**Symptom.** A receiver needed over 30 s for a request of 1 MiB. The feed repeated it for ever, also with a lower `--webhook-request-size`.

**Cause.** The timeout was fixed, and only a 413 divided a saved request.

**Fix.** The timeout is twice the previous request's duration, from 30 s to 16 minutes. The feed does not divide a request that timed out: the receiver may have applied it, and its parts would have new keys. An operator can, by replacing the saved cursor with itself under a lower limit.

**Cost.** After a long hang of the receiver, the feed takes as long to give up a request.

**Test.** `TestReceiverThatExceedsTheFirstTimeoutGetsEachTransactionOnce`, `TestReplacingTheCursorByItselfAppliesALowerLimitToSavedRequests`.
