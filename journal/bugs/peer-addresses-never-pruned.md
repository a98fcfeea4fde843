# The health of former peers was kept for good

**Found by** a model reading the code.

**Symptom.** None was measured. A process kept about 100 bytes in each `peerhealth.Tracker` for every store address that it had ever called.

**Cause.** Nothing removed an entry.

**Fix.** A new address removes those that have had no call for an hour.

**Cost.** One pass over the peers for each new address.

**Test.** `TestNewAddressRemovesOnlyUnusedOnes`.
