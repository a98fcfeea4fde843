# Two copies of a cluster kept one backup source

**Found by** a model testing the documented limits.

**Symptom.** Two copies of a `lamina dev` that started together were both healthy in about one trial of ten, and the restore had only one's payments.

**Cause.** If the copy with the lower versions always wrote last, it read its own checkpoint, and the other took that for an older copy of the location.

**Fix.** An older copy of the location also has an earlier time. A checkpoint with the same or a later time and a lower version is another cluster's, so the reader starts a new source.

**Cost.** None.

**Test.** `TestCheckpointOfACopyWithLowerVersionsChangesTheSource`.
