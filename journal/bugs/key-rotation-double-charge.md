# An SDK's retry charged twice after a key rotation

**Found by** a model testing the store.

**Symptom.** The reply to `ADD balance -10` was lost. The SDK refreshed its credentials and retried with the same invocation id under the new access key. The balance went from 100 to 80.

**Cause.** The digest of an invocation id covered the access key, and SDKs resolve credentials for each attempt.

**Fix.** The digest covers only the id and the request's fingerprint. Rights are checked on every attempt, so a replay grants nothing.

A new digest would itself charge twice across the upgrade, so a lookup also reads the old one. The transaction that raises the table data's version stores a marker among the token records. It expires with the newest old record, and a restore moves it with them, so no clock has to be compared. A node stops reading the old digest once the marker is gone. A call that 0.2.0 recorded, and whose retry has another key as well, needed [another fix](key-rotation-during-upgrade.md).

**Tests.** `TestTokenScope` and `TestTokenSources` expected the second charge, and now expect a replay. `TestVersion2DigestIsReadUntilTheRecordsBeforeTheUpgradeExpire` covers the marker. `test/compatibility` retries the writes of 0.1.0 and 0.2.0, now also after a restore.

**Cost.** For 44 to 88 minutes after the upgrade, a write with only an invocation id reads two more keys, in the same round.
