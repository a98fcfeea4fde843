# A restored table loses its settings

**State.** Open.

**Symptom.** A restored table has no stream, Time to Live, deletion protection, point-in-time recovery or tags. That includes `lamina:require-token`.

**Cause.** A restore takes only the keys, indexes and capacity from its source.

**Fix to try.** Store the settings with each backup, and apply the `lamina:` tags in the commit that makes the table `ACTIVE`. Copy the others only on request: Time to Live would delete restored items that have expired since the backup.

**Test.** `TestRestoredTableKeepsItsSettings` in `test/backup`, an expected failure.
