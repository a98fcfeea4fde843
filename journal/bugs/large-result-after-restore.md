# A large recorded result did not replay after a restore

**Found by** a model testing the store, when it first retried every recorded write against a restored backup.

**Symptom.** After `lamina restore`, the retry of a cancelled transaction that returns more than 99 kB of old items got `InternalServerError`, and the log said that stored data was corrupt. Nothing was applied twice.

**Cause.** Such a result is cut into parts, and the record holds the key that they follow. A restore moves all of them to a new time bucket, so that key was out of date.

**Fix.** The parts are read in the time bucket in which the record was found. No format changed.

**Test.** `TestRestoresBackupsOfEarlierReleases`.
