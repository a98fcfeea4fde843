# A leader that data nodes could not connect to, or with a slow link, kept its role

Found by models testing the core and the regions.

**Symptom.** With a wrong ingress rule on the leader's machine, no report arrived, nothing was trimmed, and writes stopped once the log disks were full. With a round trip of 1.1 s to the leader, every call failed until it was killed.

**Cause.** A voter measured its reach only on its own connections, and counted replies of any delay up to 2 s. Reports take the nodes' connections, and time out after 1 s.

**Fix.** A node now counts as reached only if it has called the voter back on its own connection, within 2 s for both round trips. The time until a majority of the voters has done so is a new part of the rank, compared with the fastest voter's, so uniformly slow links move no leader. A leader with a slow link steps down, since Raft would abandon its transfer after 500 ms.

**Cost.** One more small call a second for each pair of voter and store node. Stepping down stalls commits for one election.

**Limit.** A round trip below 1 s from the leader to the data nodes alone, and any delay to the API nodes alone, still moves no leader.

**Test.** `TestLeaderThatDataNodesCannotConnectToIsReplaced`, `TestLeaderWithASlowLinkIsReplaced` and `TestLeaderStaysWhileAllLinksAreSlow`.
