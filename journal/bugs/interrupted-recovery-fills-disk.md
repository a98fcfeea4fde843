# An interrupted forced recovery left a copy of the log on the disk

Found by a model testing the fixes to regions, on real processes. No release had it.

**Symptom.** After `lamina recover` was killed, every retry failed with "no space left on device".

**Cause.** The recovery writes its renumbered log as staged frames. `raftlog.Open` ignored those without their reset, but appended after them, so each attempt added a copy.

**Fix.** `Open` deletes the trailing segments that hold only staged frames, from the last to the first, and syncs the directory after each.

**Cost.** The first start after such an interruption reads the log twice. The staged frames in the last needed segment stay until a snapshot passes it.

**Test.** `TestOpenDeletesStagedSegmentsWithoutTheirReset`.
