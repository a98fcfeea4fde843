# A restore to a table that was being restored said that it existed

**Found by** a model that compared the errors with DynamoDB's.

**Symptom.** The second restore got `TableAlreadyExistsException`, which tells a script that the table is ready. DynamoDB answers `TableInUseException`.

**Cause.** The check tested only whether a descriptor existed.

**Fix.** A target that is still being created gives `TableInUseException`.

**Tests.** `TestRestoreResumesAfterCrashAndHidesTheTable`, whose new assertion failed before.
