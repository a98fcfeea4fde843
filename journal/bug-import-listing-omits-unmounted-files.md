# An import omitted the files that it listed during an unmount

Found by a model reading the code, and shown only with a unit test.

**Symptom.** If a directory bucket's volume was unmounted during an import's listing, the listing had only some of the files, and no error. Only an export's manifest would have shown that.

**Cause.** Under an empty mount point a file is absent, like one that was just deleted, and the listing skips those.

**Fix.** The import lists a directory twice. It uses the second listing if that has every file of the first, and otherwise fails, with the name of the missing file. A subdirectory that cannot be read was already an error. Restores and exports compare their listings with the snapshot's document and with the log's version range.

A first version tried again instead. A model testing it found that the retry then listed the remaining files twice, and completed with 1 of 101 items.

**Test.** `TestInterruptedListingIsCompleteOrFails`.

**Cost.** A second listing of a directory bucket. Even a short unmount during the listing fails the import, and leaves no table.

**Limit.** A volume inside the bucket that is unmounted during both listings is an empty directory.
