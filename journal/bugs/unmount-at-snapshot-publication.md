# An unmount at a snapshot's publication moved the backup under the mount point

**Found by** a model testing the operator's tools.

**How it showed.** The volume was unmounted in the milliseconds before a round wrote a snapshot's document. The backup went on under the mount point, with a healthy status. The next mount hid those seconds and an on-demand backup.

**Cause.** The write failed its check, but left the document. The next round took it as proof that only the checkpoint was lost, and wrote a new one, after which every check passed.

**Fix.** Only a snapshot that the coordinator's stored state covers is such a proof. A failed publication also deletes its document.

**Test.** `TestUnmountAtThePublicationOfASnapshotStartsNoBackupUnderTheMountPoint` in `test/backup`.
