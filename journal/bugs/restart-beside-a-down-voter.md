# A restart beside a down voter stops the cluster (open)

**Found by** a model testing the store, in an earlier release.

**Symptom.** With one of three voters down, or two of five, and no node to replace them, the restart of another stops the cluster until one returns. Nothing is lost.

**Cause.** A restarted voter cannot know that its disk is current, so its cold start needs the missing answer.

**Why it stays.** Let A run, B restart and C be silent. In one history C is down and B's disk is intact. In another, B and C committed a payment while A was cut off, and B's disk was then rolled back to before it. A and B hold the same bytes in both, so a rule that resumes in the first loses the payment in the second. Removing the down voter beforehand was tried earlier: two voters then elected no leader after one lost its disk. A clean stop could be told apart if B left its last log position with A. That would be a new part of the voting protocol, would not cover a crash, and has not been tried.

**Tests.** `TestRestartBesideADownVoterElectsALeader` is an expected failure. `TestRolledBackVoterFormsNoMajority` is the second history.
