# Another cluster's unreadable directory stopped the backup

**Found by** a model reading the code, and shown with a test. No release has it.

**Symptom.** Two clusters back up to one directory. If one could not list a chain of the other under `snapshots/` or `logs/`, it started no chain, and a new coordinator's rounds all failed.

**Cause.** The searches for the cluster's own earlier and later chains list every chain, and any error ended the listing.

**Fix.** A listing's error names the entry. If its id names another cluster, these searches list the names before and after it. An id of format version 1 names no cluster, so its error still counts. `lamina restore` and `lamina backup list` read every cluster's chains, and still report the error.

**Tests.** `TestUnreadableDirectoryOfAnotherClusterStopsNoBackup` and `TestLaterChainIsFoundBesideUnreadableDirectories`.
