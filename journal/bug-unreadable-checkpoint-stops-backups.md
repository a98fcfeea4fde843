# One unreadable checkpoint of a closed chain stopped every new backup

**Found by** a model testing the backup, as a regression of [the check for another history](bug-late-start-keeps-backup-source.md).

**How it showed.** Reads of an old chain's checkpoint returned EIO. CreateBackup then returned 503, and a gap never closed, until an operator deleted the file.

**Cause.** The check before each new chain read every chain of the source, and tolerated only a missing or corrupt checkpoint.

**Fix.** That check treats an unreadable checkpoint as a lost one, and decides by the names of the snapshots and log files. If the log cannot be listed, the checkpoint decides.

**Test.** `TestUnreadableFileOfAClosedChainStopsNoBackup` in `test/backup`.

**Limits.** No chain starts if both fail for one chain, as they do in an outage. The commands that read only the location still stop at a read error, because the checkpoint may show that a second is ambiguous.
