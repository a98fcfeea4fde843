# Two owners of one queue kept aborting each other

**Symptom.** In simulated time, an owner was paused for 300 ms under 5,000 exclusive calls a second. It and the next owner then both had a backlog for one item, and no call ended for up to 1.2 s. No answer was wrong.

**Cause.** A starving member must keep its queue's reservation id from changing, so that the id becomes the oldest. The dispatcher looked for one among the waiting members and the groups, but not among the unanswered reservation requests. Since `1608cc87` a backlog takes several requests, and each one after the starving member's took a new id. Both owners then aborted on one key in each group, probably one that an older id of the other had reserved.

**Fix.** A starving member of an unanswered request counts too. The longest time without an answer in 24 runs of each of three loads:

| Code | Load 1 | Load 2 | Load 3 |
|---|---|---|---|
| `b3752cbc` | 0.1 s | 0.2 s | 0.3 s |
| Before the fix | 1.2 s | 0.5 s | 0.5 s |
| After it | 0.3 s | 0.4 s | 0.4 s |

**What remains.** Load 1 takes 1.95 s on average: 2.47 s before the fix, but 1.50 s at `b3752cbc`. Disabling [weak assignments](queue-with-a-backlog-keeps-aborting.md) gave 1.62 s. The other loads take as long as at `b3752cbc`.

**Test.** `TestBacklogBehindAStarvingGroupKeepsOneReservationID` in `internal/table`.
