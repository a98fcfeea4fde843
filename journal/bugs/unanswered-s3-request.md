# One unanswered S3 request hung a job

**Found by** a model testing the store. It found the missing checksum by reading the code.

**Symptom.** An export, import or restore never ended after one unanswered request, or with a permanent 403. Writes lacked the checksum that Object Lock requires.

**Cause.** S3 requests had no timeout, and a job retried its errors without limit.

**Fix.** A request ends once no byte has moved for 20 s. A job fails after five minutes of errors without progress. Writes carry `Content-MD5`. Directories needed [another fix](hung-location-stops-backup.md).

**Tests.** `TestStalledS3RequestsEnd`, `TestOnlyLongFailuresOutsideTheStoreFailAJob`, `TestRestoreFailsIfItsLocationStaysUnreadable`. `TestS3WritesCarryChecksumAndRequiredEncryption` checks the header on a mock. No test uses a bucket with Object Lock.
