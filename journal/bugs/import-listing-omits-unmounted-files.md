# An import omitted the files that it listed during an unmount

Found by a model reading the code.

**Symptom.** If a directory bucket's volume was unmounted during an import's listing, the listing had only some of the files, and no error. Only an export's manifest would have shown that.

**Cause.** Under an empty mount point a file is absent, like one that was just deleted, and the listing skips those.

**Fix.** The import lists a directory twice. It uses the second listing if that has every file of the first, and otherwise fails, with the name of the missing file. Restores and exports compare their listings with the snapshot's document and with the log's version range.

A first version tried again instead. A model testing it found that the retry then listed the remaining files twice, and completed with 1 of 101 items.

Two other paths listed again and forgot the earlier listing. A model testing imports showed the first: a failed volume below the prefix was an error that was retried, and once the operator had unmounted it the import completed with 1 of 101 items. An error in a directory's listing is now final as soon as an entry has been found. The second was a job that resumed on another node, or started again after a restore. The record now has a hash of the first listing's names, stored before any file is queued, and a listing with another hash fails the import.

**Tests.** `TestInterruptedListingIsCompleteOrFails`, `TestImportFailsIfAnUnreadableVolumeIsThenUnmounted` and `TestResumedImportOmitsNoListedFile`.

**Cost.** A second listing of a directory bucket, and one more transaction. Even a short unmount or read error during the listing fails the import, and leaves no table. So does a file that is added before the listing's job resumes, in an S3 bucket too.

**Limit.** A volume that is unmounted during both listings needed [another fix](import-omits-unmounted-volume.md). A node that stops, or loses the store, before it has stored the outcome of its listing leaves no record of it.
