# The status ignored API nodes in its tolerance, and reads in an index's load

**Found by** a model that operated a cluster from the manual.

**Symptom.** The headline said "Further node failures tolerated: 1" with one API node left, and with none. An index that only served queries looked idle. While all calls were refused, the plot's legend showed 0.0000000000000284 answered calls.

**Cause.** The tolerance was the store's. Only entry writes were counted by index. The answered rate is a difference of floating-point rates.

**Fix.** The headline gives the store nodes and the API nodes that may fail, or says that no API node serves. An index's row has its pages read, and is ranked by reads and writes. A rate below a millionth is none.

**Tests.** `TestHeadlineCountsTheAPINodesThatMayFail`, `TestIndexThatIsOnlyReadHasLoad` and `TestNoCallIsAnsweredIfAllAreRefused`, which failed before.
