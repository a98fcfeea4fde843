# Two replicas in one zone let the commit log fill

Found in the simulation, before any release. No write was lost.

**Symptom.** A cluster without regions had six log nodes, and four storage nodes in the zones a, a, b and c. With those of b and c down, the log was never trimmed, and all commits were refused once it had filled the disks.

**Cause.** Trimming had begun to wait for flushes in two zones. No spare node could give the ranges a replica in a second one.

**Fix.** Without regions, two replicas in one zone release the log once it is over its budget, or the voters retain 1 GiB of order records. Release 0.3.0 let them do so at any time. The later loss of that zone then loses data, but the absent replica and a zone exceed the tolerance. Regions keep the strict rule.

**Test.** `TestFullLogIsTrimmedAfterFlushesInOneZoneButNotInOneRegion`.
