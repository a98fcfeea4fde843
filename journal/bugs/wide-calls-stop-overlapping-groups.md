# Calls with many adds made a queue run one group at a time

**Found by** a model testing [the queues of contended items](../contended-items.md), before their release.

**Effect.** In simulated time, 24 clients each wrote one hot item and added to 99 others, beside 24 that wrote only the hot item. Three runs made 193 to 204 wide calls a second. 0.3.0 made 922 to 980.

**Cause.** Two such calls fill a group's 255 adds. Every other waiting call counted as skipped, and after eight skips a queue waits for its groups in flight. That rule is for a call that those groups block.

**Fix.** A call that only does not fit is not counted. It keeps its order, and the first call of a group always fits. The rate is now 682 to 687.

**What remains.** Four groups in flight hold at most 1,020 adds, which is the rest of the gap. Calls with 60 adds make 1,400 a second, against 1,970 in 0.3.0. These runs have no CPU time, which would lower both.

**Test.** `TestGroupsOverlapWhileWideCallsWait` in `internal/table`.
