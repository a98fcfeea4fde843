# A voter with a full disk blocked every cold start

**Found by** a model testing the store.

**Symptom.** With one of three voters' disks full, the restart of another stopped the cluster until space was freed.

**Cause.** A cold start needs all three voters to store a higher term. Entries had used up the full voter's preallocated segment, so it could store nothing.

**Fix.** Entries and snapshots leave the last 48 KiB of a segment for terms and claims. After a disk error a node also waits 1 s before its own cold start, since a leader that depends on it would fail at once. The cold-start rule is unchanged, and no voter is removed.

**Test.** `TestVoterWithAFullDiskTakesPartInAColdStart`, with 20 restarts.

**Cost.** A segment holds 9% fewer entries. The reserve is finite, and does not help on a copy-on-write file system or a disk that fails every write. Such a voter [counts as down](restart-beside-a-down-voter.md).
