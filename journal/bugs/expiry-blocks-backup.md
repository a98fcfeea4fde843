# The expiry of a full location stopped the backup

**Found by** a model reviewing the backup; a test then showed it.

**How it showed.** When the location was full, the coordinator listed every chain to delete what had expired. It saved nothing until that ended, even after space had been freed. A listing of over 5 minutes would outlast the log's hold, and leave a gap.

**Cause.** That audit ran in the coordinator's own loop.

**Fix.** It runs in the auditor, and the rounds go on. The coordinator keeps its job until the audit has ended.

**Test.** `TestBackupResumesDuringTheExpiryOfAFullLocation` in `test/backup`.

**Cost.** None.
