# The status allowed a loss before a voter change had ended

Found before any release, by simulated runs that destroy a region within milliseconds of the status that allows it (2 of 120 seeds), and by `TestRandomFaults` on three regions (seed 5073). No write was lost.

**Symptom.** The two remaining regions elected no leader, until an operator acted.

**Cause.** `can_be_lost` counted the active voters of both sets of a joint configuration together, but an election needs a majority of each. Also, a follower applies a configuration only once it learns of the commit, half a round trip after the leader. The count of active voters, and so the tolerance, rose that much too early.

**Fix.** No region can be lost during a joint configuration, or for 250 ms after any change. For that time the count of active voters does not rise. Clusters without regions do not wait, since the commit reaches a follower about as soon as the status reaches its reader.

**Tests.** `TestRegionCanBeLostAsSoonAsTheStatusSaysSo` and `TestLeaderCanBeLostAsSoonAsTheStatusCountsARestartedVoter`.
