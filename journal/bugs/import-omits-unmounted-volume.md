# An import completed without the files of an unmounted volume

**Found** by a model testing the manual's caveats. With one of two volumes unmounted, the import completed with 100 of 200 items.

**Cause.** A mount point without its volume is an empty directory, and the listing had only files.

**Fix.** The same pass now returns empty directories, and one below the prefix fails the import with its name. Hidden directories and `lost+found` do not, and neither does anything beside an export, whose manifests name its files. S3 has no directories, so an import from there is unchanged.

**Cost.** An import of a tree that has a harmless empty directory fails until that is deleted.

**Limit.** A mount point that has files of its own, or was removed, still cannot be told from complete input.

**Test.** `TestEmptyDirectoryFailsTheListing` in `internal/table/importer/source`.
