# AT_TIMESTAMP skipped the records of an API node with a fast clock

**Found by** a model testing the operator's tools.

**How it showed.** With point-in-time recovery, a node that was 3 s ahead lost the first 3 s of records. Without, a record was lost if a slow commit of another node followed it.

**Cause.** A record's time can follow its commit by 5 s. The start at the backup's boundary of the second assumed that it never does, and the binary search allowed only for the 6 s by which it can precede the commit.

**Fix.** The search allows for both, and always runs. The boundary is only an upper limit of the start.

Stamping records with the store's time alone lost. A read version is up to 100 ms old, so a start at the caller's own clock would skip the write that follows it, and stored records would still need the search.

**Cost.** The scan covers 11 s of records instead of 6, also on a table with point-in-time recovery. There a start by time repeats records of an export if a node's clock is fast, or if a feed is too busy for the scan. The manifest's sequence number stays exact.

**Test.** `TestStartByTimeSkipsNoRecordOfAFastAPINode` in `test/backup`.
