# An API node that was cut off from storage kept its hot items

**Found by** a model testing the store.

**Symptom.** One API node could not reach three storage nodes. The healthy API nodes failed most writes to the hot items that it owned: 2,125 of 5,424 hot writes got `OutcomeUnknown`.

**Cause.** The probe of an owner only took a read version, so the node passed it. After a timeout there, the sender forwarded to it again.

**Fix.** After such a timeout, or the call's own, the probe also reads the call's item keys and token shards. The owner stays suspended until it can read them. An owner that is merely slow still passes, and keys that the sender cannot read either are dropped from the probe. In the same run, none of 6,336 hot writes failed.

**Test.** `TestOwnerThatCannotReadItsItemsLosesItsQueues` and `TestCallWithAShortTimeoutExposesACutOffOwner`.

**Cost.** The first calls after the partition wait about 2 s. The probe message has keys.
