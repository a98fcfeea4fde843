# One flipped bit stalled a storage node for good

Found by a model testing the storage engine.

**Symptom.** A compaction met a corrupt block, which was repaired. About 30 flushes later the node stopped applying commits, until a restart. A single node then served no table.

**Cause.** Pebble excludes the keys of a failed compaction for 30 s or 5 minutes. It picks a compaction only after an ingestion or another compaction, and a stalled node has neither.

**Fix.** If level 0 is deep and no compaction runs, the engine compacts it manually, which ignores the exclusions. It stops once level 0 is shallow. Only making Pebble pick again would have left a stall of up to 5 minutes.

**Cost.** While the damage lasts, the attempt is repeated after at least 5 s, for at most a fifth of the time. A single node whose level 0 was already too deep can stall for that delay when the damage ends: 10 of 2,246 writes failed in one run. With three nodes, one run had no stall.

**Tests.** `TestCompactionsResumeAfterACorruptTableIsExcised`.
