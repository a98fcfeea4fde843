# The status never named a region that was down

Found by a model using the status page as an operator. A paused region was listed as normal. With the API nodes of two regions killed, the status said that the third could be lost.

**Cause.** The report passed on the leader's view, which lists single nodes and knows no API nodes.

**Fix.** A region of which no store node answers is the first problem, with an action, also while there is no leader. The region with the only API nodes that serve cannot be lost, in the text and in `can_be_lost`.

**Cost.** None.

**Tests.** `TestDownRegionIsTheFirstProblem`, `TestRegionWithTheOnlyServingAPINodesCannotBeLost`.
