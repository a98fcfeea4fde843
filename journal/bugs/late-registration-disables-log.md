# A delayed registration made a log node's copies uncounted

**Found by** a model reviewing [an unreleased fix](commit-on-superseded-nodes.md), on real processes.

**Symptom.** A partition of 3.8 s began as a node registered. The status was then healthy, but no write succeeded once another of the three nodes failed.

**Cause.** The abandoned first request arrived after its retry, and gave the same process a newer registration epoch. Its log kept confirming copies with the earlier one, as a superseded process does.

**Fix.** A process that is already registered keeps its epoch.

**Test.** `TestDelayedDuplicateOfARegistrationKeepsItsEpoch`.

**Cost.** None.
