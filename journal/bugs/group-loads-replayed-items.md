# A group read the large results of its replays without a bound

**Found by** a model reading the code.

**Symptom.** A group read every chunk that the recorded results of its calls refer to: 400 kB for a retried `ALL_NEW`, and up to 40 MB for a cancellation. Neither admission control nor the [group's own bound](group-loads-all-chunks.md) counted them. The memory of a real node was not measured.

**Fix.** A group no longer reads a result that has chunks or parts. The node that received the call replays it alone, under its admission ticket.

A result of up to 100 kB, as from `UPDATED_NEW`, was still stored in the record itself, and a group reads up to 4,096 records at once. A result above 12 KiB is now stored in parts. Only records of 0.2.0, until they expire, are larger.

**Tests.** `TestGroupReadsNoLargeTokenRecord`, `TestGroupLeavesTheReplayOfALargeResultToItsCaller`, `TestOwnerLeavesTheReplayOfALargeResultToItsSender`.

**Cost.** Such a replay of a hot item's write takes up to two more reads. Any replay of a result between 12 KiB and 100 kB takes one more. The format is unchanged.
