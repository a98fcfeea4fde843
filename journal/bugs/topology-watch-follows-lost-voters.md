# An API node learned of range moves 3 s late

Found by repeating `TestLossOfARegion`: in 3 of 222 runs of one seed, commits stalled for 2.3 s instead of under 0.9.

**Cause.** A node follows the topology at one random voter, and finds that voter silent only after 1.5 s. After a region's loss it could try both of that region's voters in turn. Meanwhile a range moved off the only replica that the node could reach, which refused its reads. A zone's loss has the same effect.

**Wrong guesses,** each built and disproved by the same test: an empty hedge budget, and a storage node that waited for a silent holder of a batch. Logging each read's refusals showed the cause.

**Fix.** A read that is refused by a former owner makes the client ask the leader for the topology, with one call at a time. Cancelling the watch instead could starve the transfer of a large topology.

**Test:** `TestStaleTopologyIsReplacedWhileTheFollowedSequencerIsSilent`.
