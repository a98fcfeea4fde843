# A restored table lost its `lamina:` tags

**Found by** a review of the promises.

**How it showed.** A restored table had no tags. Without `lamina:require-token` it accepted writes that a retry can repeat, and without `lamina:audit-writes` it left them out of the audit log.

**Cause.** A restore took only the keys, indexes and capacity from its source.

**Fix.** Every restore of a table writes the `lamina:` tags in the commit that creates it. An on-demand backup, its manifest and the record of a deletion store them, and `lamina backup restore-table` reads them from the backup.

The stream, Time to Live, deletion protection, recovery setting and other tags are still not restored. DynamoDB documents the same, and programs rely on it: enabling Time to Live fails if it is already on.

**Test.** `TestEveryRestoreKeepsTheReservedTags` in `test/backup`.

**Cost.** Optional members in three records. Release 0.2.0 stored none, so a restore from its backups has the tags only while the source table exists.
