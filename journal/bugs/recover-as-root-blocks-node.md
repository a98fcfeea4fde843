# `lamina recover` as root left a node that could not start

Found by a model testing the store.

**Symptom.** The only voter, which ran as an unprivileged user, exited with `permission denied` after the recovery.

**Cause.** The command can create a segment of the sequencer's log, which then belonged to root. `relocate`, `restore --data-dir`, and `verify` and `lookup` on a stopped `lamina dev` write the directory too.

**Fix.** As root, these commands refuse a directory whose `LOCK` belongs to another user, and name both users. They proceed if the file system gives root's new files to that user. Nodes, other users and the owner of the directory itself are not checked.

**Test.** `TestOfflineCommandsCreateNoFilesOfRootForAnotherUser`. It reaches the refusal only as root.

**Cost.** A script that ran these commands as root on another user's node must now run them as that user. A restore into a new directory has no owner to compare, so its files belong to the user that ran it.
