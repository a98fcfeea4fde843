# The next trim overtook a feed from `oldest`

**Found by** the feed's author, by reasoning, and shown in a simulated test. It was never released.

**Symptom.** On a stream that is older than its retention, `lamina feed --from oldest` could fail with `TrimmedDataAccessException` within a minute. By estimate, one start in three did so for a reader at three times the write rate.

**Cause.** `oldest` was the trim point. The next trim can follow at once, and deletes a minute of records.

**Fix.** Each run of the trimming job stores the expired version in its checkpoint, and trims only to the one that the previous run stored. `oldest` starts at the newest stored one. So the next trim does not pass it, and the one after that comes a whole interval later. It can advance by two checkpoints, which a reader at twice the write rate has passed.

| Other option | Why not |
|---|---|
| The client starts again if it has printed nothing | That covers only the first call. After a printed line, a new start is a gap |
| `oldest` starts a minute after the trim point | It skips records that are within the retention |

**Test.** `TestOldestStartIsNotOvertakenByTheNextTrim`.

**Cost.** Records stay one interval longer, at most a minute, so `TestTrimmingFailsOnlyIteratorsThatMissedARecord` waits one more. The checkpoint has an optional member.
