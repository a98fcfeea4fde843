# A table that returned after its deletion was restored to its old state

Found by a model reading the code, and shown with a simulated cluster whose descriptor was written back.

**Symptom.** `lamina accept-outdated` can bring back a deleted table's descriptor, while its recovery setting, in another range, keeps the deletion. A restore to the latest time then gave the 10 items from before the deletion, instead of the 5 written since. After the first fix, a time between the deletion and the return gave the earlier items, although the table did not exist then.

**Cause.** The restore trusted the setting. The setting would also have expired, and no longer kept the backup running. The first fix removed the deletion and kept no trace of it.

**Fix.** If the table exists, a restore, an export or another deletion replaces the record of the deletion with an interval that no time may select. Each API node stores that change when it starts, and every 10 s.

**Tests.** `TestTableThatReturnsAfterItsDeletionStaysRestorable`, `TestTimeBetweenATablesDeletionAndItsReturnIsRefused`.

**Cost.** Each API node with a backup location reads the settings every 10 s, and the descriptors of those that have a deletion. Nothing records the second of the return, so the interval lasts until the change is stored. `lamina backup restore-table` reads the descriptor from the backup, and accepts those last seconds. The setting has a new optional field.
