# Saturated links caused repeated elections

Found by a model testing the choice of the leader.

**Symptom.** While all links between regions were saturated, the leader stepped down about every 30 s, with no gain.

**Cause.** A voter timed its calls on the connections that carry its Raft appends, so the queue that only a leader has counted as a slow link.

**Fix.** The receiver times its call back, which takes its own connection, and returns that round trip.

**Cost.** 8 bytes per response.

**Limit.** A queue that all of the leader's connections share still counts. A delay of only the connections that it opened does not.

**Test.** `TestQueueOfAppendsIsNotASlowLink`.

**Still open.** Each of two saturated runs of 120 s had one transfer for unreached nodes, probably because replies waited over 3 s behind the appends. In one, three transfers to the preferred region did not complete, and the move then stalled commits for 5.3 s. That was not compared with earlier builds, and has no test.
