# A single voter started on a truncated log

Found by a model testing the store.

**Symptom.** After its newest Raft segment lost 8 KiB, `lamina dev` started without about 80 acknowledged debits, and was HEALTHY.

**Cause.** The last intact frame was taken for the end of the log. A flipped bit in the last frame, an older copy of the segment and an empty file had the same effect.

**Fix.** A segment with frames that is below its preallocated size is corrupt. A single voter also writes the number of each synced frame to `sequencer/watermark` before it acknowledges, and refuses a log that ends earlier. Other voters get lost frames from their peers.

The watermark was at first [not synced](damaged-frame-after-power-loss.md).

**Tests.** `TestTruncatedSegmentIsCorrupt`, `TestOnlyCopyDetectsAnyLossOfItsLastFrame`.

**Cost.** A single voter writes its log on a goroutine, with one more buffered write for each frame; not measured. One new file.
