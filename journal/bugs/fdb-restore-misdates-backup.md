# One wrong or stopped clock misdated a backup after fdbrestore

**Found by** a model testing the fix of [missed records after `fdbrestore`](fdb-restore-consumer-misses-records.md). No release has it.

**Symptom.** A backup that was a minute old advanced the version by 201 days if the first node's clock was 200 days fast, or one of the source's two clocks that slow. A slow first node advanced it too little. With two of three machines stopped 300 s before a backup, its restore started 290 s of versions above a later restore.

**Cause.** The age was the first node's clock less the median of the raw samples, and was added to the latest sample's version.

**Fix.** The backup's time is the current time that the source had agreed on, moved by store time to the latest sample. Data of earlier releases has none, and uses the median of the samples, moved likewise. The node's own clock counts only if it is within an hour of the cluster controller's, from FoundationDB's status.

The estimate could not be deleted. The restored data is the same however long the source ran on, so only a clock or a constant bounds the source's version, and a constant of years stops a running `fdbbackup`. Refusing stale positions is not enough, since consumers compare sequence numbers themselves.

**Tests.** `TestRestoredVersionFollowsTheAgeOfTheBackup` and, with the tag `fdb`, `TestNodeWithWrongClockDoesNotAdvanceTheRestoredVersion`. With the real tools, both wrong clocks now give an advance of one day.

**Cost.** After a restore, no node serves while the cluster controller's clock is over an hour off. In a backup of an earlier release, one slow clock of two still enlarges the advance, up to a year.
