# Exports and buckets gave too much access

**Found by** a model testing the store.

**Symptom.** An export needed `admin`, which can also delete the table and its backups. Directory buckets followed symbolic links. A `--bucket` could contain the backup's prefix, so a key for one table could block all restores. Plain exports reported `AES256`.

**Cause.** Exports had no right of their own, a bucket's paths were not confined or compared with the backup's, and the reported algorithm ignored the request.

**Fix.** There is a right `export`. A directory bucket follows no link that leads outside, and a node does not start if a bucket overlaps the backup. `S3SseAlgorithm` is reported only if requested, and a directory refuses it.

**Tests.** `TestExportRightAllowsOnlyAPlainExport`, `TestBucketFollowsNoLinkOutOfItsDirectory`, `TestBucketsMustNotOverlapAnotherLocation`.
