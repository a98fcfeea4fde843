# A restore of an expired time called the backup damaged

**Found by** a model reading the code.

**Symptom.** `lamina restore --time` and `backup verify --time` said "the backup is damaged" for a time beyond the retention.

**Cause.** Every missing snapshot counted as damage.

**Fix.** If the files of a time before the checkpoint's horizon are missing, the error says that it has expired, and lists the remaining times.

**Test.** `TestRestoreOfAnExpiredTimeReportsNoDamage` in `test/backup`.
