# On FoundationDB, reads failed before their deadline when a storage server returned

Found by a model testing the store.

**Symptom.** The only storage server was down for 12 s, and calls had a 25 s deadline. When it returned, 5 of 90 waiting reads got `ServiceUnavailable`.

**Cause.** A read version needs the adapter's own keys. If the version expired during that read, `GetReadVersion` returned `ErrVersionTooOld`, which its callers do not retry.

**Fix.** The adapter fetches another version. All 90 reads then succeeded. The shared request still has no timeout: callers leave at their own deadlines, and a new request would wait for the same servers.

**Test.** `TestReadVersionIsFetchedAgainIfItExpires`, on FoundationDB.
