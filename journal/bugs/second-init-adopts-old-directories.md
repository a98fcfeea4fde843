# A second cluster adopted the directories of the first

**Found by** a model testing the store.

**Symptom.** The seeds restarted on empty directories, and the status advised `lamina init`. The other nodes joined the new cluster and became replicas without copying a row, so acknowledged items were unreadable. In a simulation, a running client of the first cluster also read its keys as absent.

**Cause.** Only the certificates identified a cluster, and `init` asked only the listed nodes.

**Fix.** A directory records the sequencer's random group id when it joins. Every process ignores a topology, leader address or read version of another group. An empty node that a member has probed within 5 s refuses `init`, and the status points to the volumes. The first cluster returns when they do.

**Tests.** `TestSecondClusterAdoptsNoNodeOrClientOfTheFirst` and `TestEmptySeedsOfARunningMinorityRefuseInitialization`.

**Cost.** One more field in `node.json` and in three messages. An API node must restart to serve a cluster that was created again. A directory of an earlier release that never voted has no id until it first joins.
