# An import omitted the files that it listed during an unmount

Found by a model reading the code, and shown only with a unit test.

**Symptom.** If a directory bucket's volume was unmounted during an import's listing, the listing had only some of the files, and no error. Only an export's manifest would have shown that.

**Cause.** Under an empty mount point a file is absent, like one that was just deleted, and the listing skips those.

**Fix.** The import lists a directory twice. It uses the second listing if that has every file of the first, and otherwise tries again. A subdirectory that cannot be read was already an error. Restores and exports compare their listings with the snapshot's document and with the log's version range.

**Test.** `TestInterruptedListingIsCompleteOrFails`.

**Cost.** A second listing of a directory bucket.

**Limit.** A volume inside the bucket that is unmounted during both listings is an empty directory.
