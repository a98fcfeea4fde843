# Two edited texts made a hot item's adds conflict

**Cause.** Beside an add's own fields, the sequencer keeps 1 KiB of a key's written fields, and refuses reads from before a field that it drops. It dropped those with the highest paths. So two texts of 490 bytes, edited up to 5 s earlier, displaced a counter that had just been written. No answer was wrong.

**Fix.** It drops the oldest fields.

In the [simulation](../attribute-conflicts.md#simulated-time) at 10 ms, with separate totals and 1% edits of one of two such texts, two runs of 10 s each: 1,695 and 1,601 calls a second before, and 2,615 and 2,606 after. Without edits it is 2,670.

**Tests:** `TestAddCommitsIfTheWritesAfterItsReadFitInAState`, `TestAddConflictsIfItsCorrectionNeedsADroppedField`.
