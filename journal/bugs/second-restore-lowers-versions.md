# A second restore had lower sequence numbers, or the same shard ids

**Found by** models testing the operator's tools.

**Symptom.** If the source's time was ahead, a consumer missed all 10 records of a second restore. If the source was down during the first restore and then ran again, the second had lower numbers.

**Cause.** The first version was the backup's plus the distance between its time and the clock, which falls in both cases. A child shard took its parent's time while that was ahead.

**Fix.** A restore records its version minus its clock in the location, and a later one starts above that. Without a record the distance is signed, up to 12 hours. While a stream's time is ahead, a child's time adds a millisecond for each second of store time.

**Cost.** One more empty file under `restores/` for each restore, and one more listing.

**Test.** `TestTwoRestoresHaveRisingVersionsAndDifferentShardIDs`.
