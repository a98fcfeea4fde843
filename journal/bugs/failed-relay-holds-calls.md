# A relay that had failed held calls for seconds

**Found by** a model testing [the relay](leader-unreachable-from-api-nodes.md), and by one reviewing it.

**Symptom.** When one zone could not open connections to the leader, a third of that zone's calls took 1 to 5 s, and some ended with an unknown outcome. A commit through a relay that was then paused waited until its deadline.

**Cause.** The relay was whichever follower had last named the leader, and a follower that receives heartbeats names it without reaching it. A call in progress was repeated only when the first relay was chosen.

**Fix.** The client probes the leader through each follower. It keeps a relay while those probes succeed, and replaces it after 200 ms without one. Any change of the route repeats the calls in progress.

**Tests.** `TestCommitLeavesAPausedRelay`, `TestFollowerThatCannotReachTheLeaderIsNoRelay`.

**Cost.** During the fault, each probe of a follower causes one more through it.
