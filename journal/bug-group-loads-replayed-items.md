# A group read the large results of its replays without a bound

**Found by** a model reading the code.

**Symptom.** A group read every chunk that the recorded results of its calls refer to: 400 kB for a retried `ALL_NEW`, and up to 40 MB for a cancellation. Neither admission control nor the [group's own bound](bug-group-loads-all-chunks.md) counted them. The memory of a real node was not measured.

**Fix.** A group no longer reads a result that has chunks or parts. The node that received the call replays it alone, under its admission ticket.

**Tests.** `TestGroupLeavesTheReplayOfALargeResultToItsCaller`, `TestOwnerLeavesTheReplayOfALargeResultToItsSender`.

**Cost.** Such a replay of a hot item's write takes up to two more reads.
