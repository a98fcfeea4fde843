# On FoundationDB, a stream's trim blocked every read during a partial outage

**Found by** a model testing the FoundationDB adapter. The bound on pending reads caused it, so no release has it.

**Symptom.** One storage team was unavailable, and held part of a stream with 267 shards. Once records were due for trimming, all three API nodes throttled every call, also on tables whose servers were healthy.

**Cause.** The trim reads two ranges for each shard in one request, which took the whole read limiter and waited for the team. The renewal of its lease needed the limiter too, so the node never cancelled it. The next node then claimed the job, and stopped in the same way.

**Fix.** A request runs in consecutive parts of at most a sixteenth of the limiter.

**Test.** `TestUnansweredLargeRequestLeavesRoomForOthers`. On real processes, 300 of 300 calls succeeded in each of three runs.

**Cost.** One more round trip for each 256 keys or 32 ranges of a request. Enough calls that need the unavailable team still fill the limiter.
