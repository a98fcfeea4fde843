# A snapshot kept the rows of an outvoted replica

**Found by** a model reading the code.

**Symptom.** One replica lacked its items, with valid checksums, and a snapshot read it. The comparison repaired the replica, but every time until the next snapshot, up to a day later, restored 0 of 4 items.

**Cause.** A snapshot trusted the one replica that answered its read.

**Fix.** A page enters a snapshot only once most live replicas have returned its digest at the same version. Otherwise the replicas are compared, which outvotes a wrong one, and the page is read again. The coordinator also starts a snapshot within 10 s after any replica is outvoted.

At first a node retried such a page itself, so one that was cut off from two replicas stopped every snapshot, as a model reviewing the fix showed. It now saves its progress and leaves the job to the others, and the status warns after 30 s.

**Tests.** In `test/backup`: `TestNodeThatCannotConfirmRowsLeavesTheSnapshotToAnother`, `TestTimeBeforeAReplicaWasOutvotedRestoresEveryItem`, `TestSnapshotOfDisputedRowsIsTakenOnlyIfNoOtherRemains`, `TestSnapshotIsTakenWhileAReplicaIsDown` and `TestSnapshotIsTakenAgainAfterAReplicaIsOutvoted`.

**Cost.** Each replica scans every page of a snapshot, and a page takes one more round trip. A snapshot waits while one replica is down and another is behind or differs, and while replicas differ without a majority. The earlier snapshots and the log then restore every time, and do not expire.

**Still open.** A snapshot can have wrong rows if 0.2.0 took it, if most live replicas had those rows, or if replicas differed without a majority while the backup had no other usable snapshot. Nothing records which replica it read, or since when that was wrong. `TestUnconfirmedSnapshotOfAnOutvotedReplicaRestoresEveryItem` is expected to fail. `lamina backup verify` finds missing items only through their index entries.
