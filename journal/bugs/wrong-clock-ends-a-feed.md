# One API node's wrong clock ended every feed

**Symptom.** While one of three API nodes had a clock that was 20 minutes ahead, each `lamina feed` exited with `InvalidSignatureException: Signature expired`, although two endpoints were healthy. No transaction was lost or repeated.

**Cause.** The command took every status below 500, except 408 and throttling, for a refusal that a retry cannot change. A request's date is compared with the clock of the one node that receives it.

**Fix.** Such a response is retried, and its endpoint is avoided like any failed one. If the feed's own clock is wrong, it exits with that message after `--wait`, or logs it while it retries.

**Test.** `TestFeedAvoidsAnEndpointWithAWrongClock`.
