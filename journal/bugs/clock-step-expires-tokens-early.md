# A backward clock step let a request outlive its token's record

**Found by** a model testing the store.

**Symptom.** A credit committed, and the clocks of the store and of an API node were set back. A delayed attempt arrived after the record had expired, and applied again, since its date looked recent.

**Cause.** Requests age by wall time, and records by store time.

**Fix.** The coordinator stores the wall time at which each time bucket ends, by the latest clock during that bucket. A bucket that has expired by store time is kept and read until it has expired by that wall time too. So are the chunks that its results refer to. No write is refused. Buckets from after the step expire as usual. A step that follows the expiry [remains open](late-request-applies-twice.md).

**Tests.** `TestRecordOutlivesItsAttemptsAfterABackwardClockStep`, `TestOnlyBucketsBeforeABackwardClockStepOfUpToADayAreRetained`.

**Cost.** One new key, written about twice in 44 minutes and read once a minute by each API node. After a backward step, and for as long as the step was, each write reads up to three more keys per token, and dropped chunks are not reclaimed. That is why steps above 24 hours are ignored. `lamina restore` does not carry over a bucket that is only kept for this reason.
