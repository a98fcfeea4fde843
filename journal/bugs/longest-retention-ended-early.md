# The longest stream retention ended before its ten minutes

Found by a model testing the store.

**Symptom.** A record was trimmed about 550 s after the only node with a long retention was killed.

**Cause.** The ten minutes counted from the node's last announcement, which can precede its stop by more than a minute.

**Fix.** They count from two announcement intervals later, which covers the jitter and a skipped announcement.

**Test.** `TestLongestRetentionLastsTenMinutesAfterItsNodeStops` in `internal/table`.

**Cost.** A shorter retention takes effect up to two minutes later.
