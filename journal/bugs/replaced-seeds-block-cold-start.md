# A cluster with replaced seeds never started again

**Found by** a model testing the store.

**Symptom.** The three seed nodes were drained and `--join` was updated, as the runbook says. After a power loss every store node exited with "may be a copy".

**Cause.** A node compared `--join` only with that of its last start. A second fault lay behind it: seeds that had never voted stored no voter's address, so neither they nor the API nodes found the cluster.

**Fix.** A seed that the sequencer's state lists as a member is known too, and the refusal lists those addresses. A node that knows no voter uses the address of the leader that probes it.

**Tests.** `TestColdStartAfterEverySeedWasReplaced` and `TestColdStartWithSeedsThatNeverVoted`.

**Cost.** One more field in the leader's probe.
