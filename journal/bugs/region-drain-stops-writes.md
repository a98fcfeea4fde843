# `lamina regions --drain` stopped all writes

**Found by** a run on real processes, and the simulation. No release had it.

**Symptom.** With `ohio` down, `lamina regions ohio --drain virginia,oregon` succeeded, and every write then failed until `ohio` returned. No command ends a drain, so if `ohio` was gone, only new store nodes helped.

Replacing a running region while another was down stopped writes until the new nodes had joined. That took up to 2.2 s in 12 seeds, and had no end if they failed first.

**Cause.** The command counted the nodes of the listed regions, whether they ran or not. A draining node takes no batch, and a waiting node repeats its registration once a second.

**Fix.** A command that drains a writable log node is refused unless the running and the waiting log nodes of the listed regions can hold a batch. If that takes the waiting ones, it records only the regions, and the leader starts the drains once those have joined. The longest stall of the same seeds is then 0.6 s.

**Tests.** `TestDrainOfRegionsIsRefusedIfWritesWouldStop` and `TestRegionHoldsBatchesUntilItsReplacementHasJoined` in `internal/store/placement`.
