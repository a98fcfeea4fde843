# A single voter misses a damaged last frame after a power loss

**State.** Open. It remains from [the truncated log](bug-truncated-sequencer-log.md).

**Symptom.** After a power loss and a flipped bit in the last synced frame, the sequencer's log opens without an error. That frame's acknowledged commits can be lost.

**Cause.** `sequencer/watermark` is not synced, so a power loss leaves it old or absent. The damaged frame then looks like an interrupted append, and the file's size is unchanged.

**Fix to try.** Sync the watermark before a single voter acknowledges a frame. That adds a second sync to each commit; its cost is not measured.

**Test.** `TestOnlyCopyDetectsADamagedLastFrameAfterPowerLoss` in `internal/store/sequencer/raftlog`, an expected failure.
