# A retry reported success on a table that was just replaced

**Found by** a model testing the store.

**Symptom.** Within 50 ms of a table's deletion and creation through one node, a retry through another got HTTP 200 instead of `TableReplacedException`. No release had this check.

**Cause.** A write reads at a recent version, which its commit validates. A replay commits nothing, yet compared table ids at that version. The loser of two duplicates did not compare them at all.

**Fix.** A replayed success takes a fresh read version for the comparison. A losing duplicate reads the record if a descriptor conflicted too.

**Test.** `TestRetrySeesThatAnotherNodeReplacedItsTable`.

**Cost.** The replay of an explicit token takes two round trips instead of one.
