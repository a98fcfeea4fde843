# An export deleted a symbolic link in its prefix

**Found by** a model testing exports through links.

**Symptom.** The prefix was a link to a volume that two of three API nodes mounted late. The export completed outside the volume, and the link was gone.

**Cause.** Deleting a file also removes its empty parents, by calling `Remove` until that fails. It never fails on a link.

**Fix.** The removal stops at a link.

**Test.** `TestDeleteKeepsALinkToTheFilesDirectory`.
