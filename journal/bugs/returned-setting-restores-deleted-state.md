# A setting that returned with its table restored deleted items

Found by a model testing the store.

**Symptom.** `lamina accept-outdated` brought back a deleted table and its recovery setting, which share a range until a table has a stream. A restore to a second in which the table did not exist gave an `ACTIVE` table with the 5 deleted items.

**Cause.** Only the setting recorded the deletion. A restore ignores range clears, and never read the descriptor at the requested second.

**Fix.** The first job of a restore or an export with a requested time reads that descriptor from the backup. It fails the operation unless the descriptor has the source's id. The call does not read it, since a scan of the log can exceed its deadline. A setting that knows the deletion still makes the call refuse the time.

**Tests.** `TestTimeAfterADeletionThatTheSettingLacksFailsTheOperation`, `TestDamagedDescriptorDoesNotPreventARestore`.

**Cost.** One more scan of the log files, for one key; its duration was not measured. The operation has a new optional field.

**With a damaged file.** 0.3.0 omitted the check if the descriptor's file was damaged, and then restored the deleted items. Failing on every such damage would let one file of the catalog prevent ordinary restores. The operation now fails only if an [incarnation](../incarnation.md) has started since the requested time, as nothing else can undo a setting. `TestTimeAfterADeletionInADamagedFileFailsTheExport` covers it.
