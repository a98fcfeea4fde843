# One hung file call stopped the backup

Found by a model testing the store.

**How it showed.** With the coordinator's mount hung, the backup was 101 s behind after 100 s, although another node could write. In 0.2.0 an unanswered S3 read blocked a snapshot too, which was already fixed.

**Cause.** A directory checked the context only before a system call, and the blocked node kept renewing its lease.

**Fix.** Every call to a directory ends with its context or a timeout. The round then fails, and another node takes the job. At most 256 calls stay blocked.

**Test.** `TestCallsToAHungDirectoryEnd` and `TestStalledS3RequestsEnd` in `internal/blob`.

**Cost.** A goroutine for each call, and a copy for each read; not measured.
