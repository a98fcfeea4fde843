# Two voters that move together can stop the cluster (open)

**Found by** a model testing the store. 0.2.0 has it too.

**Symptom.** The second time that two of three voters restart at new addresses together, all three run but elect no leader. Nothing is lost. Moving one node at a time works.

**Cause.** Not confirmed. A voter that votes from its disk keeps its old address in the Raft configuration, and a voter that kept running learns new addresses only from Raft messages or as the leader.

**Why it stays.** No fix has been tried. A candidate is to give each cold-start round's addresses to Raft, with the check of claims that the leader's probes have.

**Test.** `TestTwoVotersCanChangeTheirAddressesTogether` is an expected failure.
