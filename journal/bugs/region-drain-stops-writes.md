# `lamina regions --drain` stopped all writes

**Found by** a run on real processes. No release had it.

**Symptom.** With `ohio` down, `lamina regions ohio --drain virginia,oregon` succeeded, and every write then failed until `ohio` returned. No command ends a drain, so if `ohio` was gone, only new store nodes helped. Replacing a running region had the same effect while too many log nodes of the others were down.

**Cause.** The command counted the nodes of the listed regions, whether they ran or not. A draining node takes no batch. `lamina drain` has the check that it lacked.

**Fix.** A command that drains a working log node is refused unless the running and the waiting log nodes of the listed regions can hold a batch. The message names those that are down.

**Test.** `TestDrainOfRegionsIsRefusedIfWritesWouldStop` in `internal/store/placement`.
