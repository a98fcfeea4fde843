# `restore-table` refused every time before a loss of the catalog

Found by a model testing the operator's tools.

**Symptom.** After `lamina discard-ranges` took the first range, the command refused a time that `lamina backup list` showed.

**Cause.** The backup's state was in that range too, so the cluster took a new owner id and knew no earlier chain.

**Fix.** In a cluster that has reverted ranges, the command also searches the location for a chain that has the cluster's certificates and began before the reversion. It refuses if two sources have the time.

**Cost.** One listing of the chains before a refusal. The earlier chains still never expire: taking them over could delete the backup of another cluster with the same certificates.

**Tests.** `TestOperatorRestoresATimeBeforeTheBackupsStateWasDiscarded`.
