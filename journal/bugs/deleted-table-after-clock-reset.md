# A deleted table accepted a time after its deletion

Found by a model testing the operator's tools.

**Symptom.** After `lamina clock reset`, such a restore was accepted, and then failed with "the backup is damaged".

**Cause.** The table's times ended at the second of its deletion, which came from the fast clock.

**Fix.** A chain that starts after the version of the deletion has no time for the table.

**Cost.** None.

**Tests.** `TestDeletedTableHasNoTimeInAChainAfterAClockReset`.
