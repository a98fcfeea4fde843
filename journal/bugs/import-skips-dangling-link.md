# An import skipped a symbolic link without a target

**Found by** a model reading the code.

**Symptom.** A bucket's listing omitted such a link, as it omits a deleted file. So an import could complete without the files of a linked volume that was not mounted.

**Fix.** The listing has the link as a file, and the import fails with its name. A link whose name starts with a dot, such as an editor's lock, is still ignored. A first version described the link as a file to every caller. A model testing it found that an export then created the link's target under the mount point.

**Tests.** `TestBucketListsALinkWithoutATarget` and `TestBucketWritesNothingThroughALinkWithoutATarget`.
