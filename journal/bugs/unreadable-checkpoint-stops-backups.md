# One unreadable checkpoint of a closed chain stopped every new backup

**Found by** a model testing the backup, as a regression of [the check for another history](late-start-keeps-backup-source.md).

**How it showed.** Reads of an old chain's checkpoint returned EIO. CreateBackup then returned 503, and a gap never closed, until an operator deleted the file.

**Cause.** The check before each new chain read every chain of the source, and tolerated only a missing or corrupt checkpoint.

**Fix.** That check treats an unreadable checkpoint as a lost one, and decides by the names of the snapshots and log files. If the log cannot be listed, the checkpoint decides.

The same file stopped the expiry of every later chain, and `lamina restore`, `backup list` and `verify`. Expiry now goes on with the other chains, and the commands treat a checkpoint that returns EIO as a lost one.

**Tests.** `TestUnreadableFileOfAClosedChainStopsNoBackup`, `TestUnreadableCheckpointStopsNoExpiryOfAnotherChain` and `TestUnreadableCheckpointStopsNoOfflineRestore` in `test/backup`.

**Limits.** No chain starts if both reads fail for one chain, as they do in an outage. The commands stop if the chain's record of the clock is unreadable too, because it may show that a second is ambiguous. The chain's own files stay until an operator deletes the checkpoint; the log names it.
