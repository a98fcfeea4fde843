# A short unmount during an import's listing failed the import

Found by a model testing [the repeated listing](bug-import-listing-omits-unmounted-files.md).

**Symptom.** An unmount of 5 s during the listing of a directory bucket ended the import with "The bucket has no file", although an outage is retried for five minutes.

**Cause.** The interrupted listing was retried, but the retry listed the empty mount point, and an empty listing was a final error.

**Fix.** After a failed listing of a directory bucket, an empty one continues the outage. Without an earlier failure, an empty prefix still fails at once.

**Test.** `TestImportOutlastsOnlyAShortUnmountDuringItsListing` in `internal/api/protocol`.

**Cost.** If a listing fails and the prefix is then really empty, the import fails after five minutes, with `SourceUnavailable`.

**Limit.** A volume that is unmounted before the import has listed any file is an empty directory, so the import fails at once.
