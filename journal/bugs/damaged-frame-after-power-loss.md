# A single voter missed a damaged last frame after a power loss

**Found by** a model testing the fix of [the truncated log](truncated-sequencer-log.md).

**Symptom.** After a power loss and a flipped bit in the last synced frame, the sequencer's log opened without an error. That frame's acknowledged commits could be lost.

**Cause.** `sequencer/watermark` was not synced, so a power loss left it old or absent. The damaged frame then looked like an interrupted append.

**Fix.** A single voter syncs the watermark, and its directory entry, before it acknowledges the frame. The two syncs cannot overlap, since a watermark ahead of the log would report damage after a plain power loss.

**Test.** `TestOnlyCopyDetectsADamagedLastFrameAfterPowerLoss`.

**Cost.** One more sync in each commit of `lamina dev` or a one-node cluster. On a shared, busy machine the median write of `lamina dev` took 6.3 and 7.0 ms in two short runs, against 4.4 and 5.5 ms. Larger clusters store no watermark.
