# `lamina drain` reported that a drain had not started, and the node was removed

**Found by** a model reviewing a test's intermittent failure, and shown with paused nodes.

**Symptom.** The command failed with "the drain has not started", but the node was drained and removed. No data was lost.

**Cause.** The command printed the error of one attempt as the outcome of all. The leader had rejected the early attempts, and proposed the last, which the timeout ended. `discard-ranges` and `accept-outdated` had the same mistake. All three could also report a refusal, or "no lost range", because their own unanswered attempt had succeeded.

**Fix.** The leader marks an error that precedes the proposal with `rpc.StatusRejected`. The three commands say "nothing was changed" only if every attempt was rejected, refused or found nothing to change, and otherwise that the outcome is unknown. An error while they wait afterwards says that the change stands.

**Tests.** `TestChangeCommandsReportAnUnknownOutcome`, `TestLeaderRejectsOnlyADrainThatItHasNotProposed`.

**Cost.** Error frames have a third status. An attempt that could not connect, or that the timeout ended just before its rejection, also makes the outcome unknown.
