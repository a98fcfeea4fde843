# A webhook feed exited without sending an interrupted request

**Found by** a model reading the code.

**Symptom.** A run was interrupted inside a request. The next run's `--until` fell inside that request, and it exited with status 0 without sending the transactions before `--until`. A later run sent them.

**Cause.** A [repeated request](../feed-sinks.md#webhooks) must have the same transactions, so the sink waited for the rest, which the feed never read.

**Fix.** At `--until` the feed asks the sink whether it holds transactions back, and reads on to the end of that one request. Sending only the part would change the idempotency key, so a receiver that had applied the whole request would apply the part again. An error would leave the same state for every repetition of the command.

**Cost.** The receiver gets transactions beyond `--until`, which the interrupted run may have sent already. The feed logs that.

**Test.** `TestFeedWhoseEndIsInsideAnInterruptedRequestSendsThatRequest` in `internal/follower/webhook`.
