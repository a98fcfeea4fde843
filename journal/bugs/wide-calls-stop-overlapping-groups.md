# Calls with many adds made a queue run one group at a time

**Found by** a model testing [the queues of contended items](../contended-items.md), before their release.

**Effect.** In simulated time, 24 clients each wrote one hot item and added to 99 others, beside 24 that wrote only the hot item. Three runs made 193 to 204 wide calls a second. 0.3.0 made 922 to 980.

**Cause.** Two such calls fill a group's 255 adds. Every other waiting call counted as skipped, and after eight skips a queue waits for its groups in flight. That rule is for a call that those groups block.

**Fix.** A call that only does not fit is not counted. It keeps its order, and the first call of a group always fits. The rate is now 682 to 687.

**The rest of the gap.** Four groups in flight held at most 1,020 adds. Commit `e061606d` lets a commit have as many adds as a group has actions. With 48 clients, half of whose calls are wide, single runs with no CPU time gave these calls a second:

| Adds | 0.3.0 | Before | After |
|---|---|---|---|
| 60 | 2,244 | 2,623 | 3,177 |
| 99 | 1,789 | 1,331 | 3,168 |

**Test.** `TestGroupsOverlapWhileWideCallsWait` in `internal/table`.
