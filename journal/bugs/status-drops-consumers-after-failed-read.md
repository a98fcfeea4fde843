# A failed read made the status forget its consumers

Found by a model using the status page as an operator. When the page's own read timed out, every consumer was "none seen", and their warnings vanished.

**Cause.** A failed read and an empty result were the same empty map.

**Fix.** The cell is `-`, and a node's page keeps the warnings of its last successful read. A check of the backup or the clock that timed out also lost its findings silently, and is now a problem. Three texts were wrong too: `fdbcli` is advised only on FoundationDB, a node that was paused "was down or has restarted", and a measured empty table has a count of 0.

**Cost.** None.

**Tests.** `TestConsumerWarningsOutlastAFailedRead`, `TestCheckThatTimesOutIsAProblem`, `TestFailedReadNamesFdbcliOnlyOnFoundationDB`, `TestMeasuredEmptyTableHasACount`.
