# A crafted request was taken for a retry

**Found by** a model testing the store.

**Symptom.** Under the token of a payment of 1, a payment of 90,000 with a computed memo got OK and changed nothing. A key with rights on one table received another table's item, and suppressed its owner's delete.

**Cause.** The only link between a token's record and a request was a 64-bit XXH3 with a public seed, which resists neither collisions nor preimages.

**Fix.** The fingerprints of item writes, statements and schema calls are 128 bits of SHA-256. So is the conflict key from which the loser of two concurrent duplicates concludes that its own result has committed; it had the same weakness. The XXH3 is compared only with records of 0.1.0 and 0.2.0, which expire within 88 minutes of the upgrade. One of 0.2.0 is also a mismatch if it has a table that the request does not name.

**Tests.** `TestRequestsWithEqualVersion2HashesAreAMismatch`, `TestVersion2RecordOfAnotherTableIsAMismatch`, and the retries in `test/compatibility`.

**Cost.** An explicit token's record and the conflict key are 8 bytes longer. The token record (version 3) and the forwarded write (version 3) changed. The CPU time was not measured.
