# An export deleted a symbolic link or a mount point in its prefix

**Found by** a model testing exports through links, and another testing the first fix.

**Symptom.** The prefix was a link to a volume, or its mount point, and one of three API nodes had not mounted it. That node removed the link or the mount point, which also unmounted the volume in the other nodes' mount namespaces. The export completed outside the volume.

**Cause.** A refused attempt deletes its marker. Deleting a file also removed its empty parents, those of `S3Prefix` included. The first fix stopped that only at a link.

**Fix.** Lamina removes no directory in a bucket. In the backup's location it still removes the empty ones below the top level, all of which it has created and named, and stops at a link.

**Tests.** `TestDeleteInABucketRemovesNoDirectory` and `TestDeleteKeepsALinkToTheFilesDirectory`.

**Cost.** A failed export, or a refused attempt, leaves the empty directory `PREFIX/AWSDynamoDB/ID`.
