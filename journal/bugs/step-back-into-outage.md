# A step back into an outage restores the second pass

Found by a model testing the store.

**Symptom.** A cluster was down for 70 s. An item was written, and the clock then stepped back over a minute, into the outage. A restore to a second of the outage succeeded, with that item, although it should have been refused.

**Cause.** A skip that the clock later enters counts as a jump forward, whose seconds never passed. Here they passed while the store was down.

**Why 0.3.0 had it.** No fix was built. The store records the same history for a [start with a fast clock](second-fast-clock-refuses-next-hour.md) and its correction. Refusing these seconds would there refuse every time until the wrong one. The restored state is consistent, and is that of the last time at which the store's clock showed the second.

**Test.** `TestSecondOfAnOutageThatTheClockStepsBackIntoIsRefused` is expected to fail.

**Closed** by [one cluster time](../cluster-time.md), which replaced the mechanism and the tests above. Its test is the case "the clock steps back into an outage" of `TestBackwardClockStepsRepeatNoSecond`.
