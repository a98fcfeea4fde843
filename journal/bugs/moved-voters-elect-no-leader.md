# Two voters that moved together stopped the cluster

**Found by** a model testing the store. 0.2.0 has it too.

**Symptom.** Two of three voters restarted at new addresses together. All three ran, but elected no leader. Nothing was lost.

**Cause.** If the remaining voter had the longest log, only it could campaign, and it asked for votes at the old addresses. It learned addresses only from Raft messages, of which a voter whose log is behind sends none, or as the leader.

**Fix.** A node without a leader takes the members' addresses from each round of its cold-start probes, with the check of claims that the leader's probes have.

**Tests.** `TestTwoVotersCanChangeTheirAddressesTogether`, `TestMajorityOfVotersCanChangeTheirAddressesTogether`.
