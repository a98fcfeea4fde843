# A table that returned after its deletion was restored to its old state

Found by a model reading the code, and shown with a simulated cluster whose descriptor was written back.

**Symptom.** `lamina accept-outdated` can bring back a deleted table's descriptor, while its recovery setting, in another range, keeps the deletion. A restore to the latest time then gave the 10 items from before the deletion, instead of the 5 written since.

**Cause.** The restore trusted the setting. The setting would also have expired, and no longer kept the backup running.

**Fix.** A restore or an export ignores the deletion of a table that exists. Each API node removes such records when it starts, and once a minute.

**Test.** `TestTableThatReturnsAfterItsDeletionStaysRestorable`.

**Cost.** Each API node with a backup location reads the settings once a minute, and the descriptors too if a setting has a deletion.

**Still open.** A time between the deletion and the return is no longer refused, although the table did not exist then. In the test it restored the 3 items from before the deletion. A setting has one interval of restorable times, so it cannot exclude these and keep the earlier ones. `TestTimeBetweenATablesDeletionAndItsReturnIsRefused` is expected to fail.
