# `backup adopt` succeeded without adopting

Found by a model testing the operator's tools.

**Symptom.** On a relocated copy in which no API node had run, it printed "Backups adopted: 0." DeleteBackup was then still refused.

**Cause.** Only an API node replaces the original's source, and the copied lease made the coordinator look alive.

**Fix.** The command waits for a renewal of the coordinator's lease, and fails after 10 s without one.

**Cost.** The command takes about a second longer.

**Tests.** `TestAdoptionNeedsARunningAPINode`.
