# A conflict named keys that nobody had written

Found by a model reviewing the set-associative conflict index. No release had it.

**Symptom.** None was observed. A write with a token could have been answered as a success without any commit.

**Cause.** A write that conflicts on both its token and its result key takes that as proof that an equal duplicate has committed (`ExactConflictKeys`). The new index compares 41 bits of a hash, and after an eviction it gives only an upper bound of a key's last write. It reported both cases as conflicts on the key. At its memory limit, an old read could meet that bound on both keys.

**Fix.** The log of written keys also holds their 64-bit hashes. A conflict that this log cannot confirm is `TooOld`. Dropping only the unconfirmed key would be wrong too, because the same caller relies on the absence of a conflict on the table's descriptor.

**Test.** `TestFingerprintCollisionNamesNoKey`. `TestTableMatchesNaiveModel` had accepted any needless abort under eviction, and now accepts only `TooOld`.

**Cost.** 8 bytes for each written key and 4 for each transaction, within the same memory limit, and a search of one batch's hashes for each conflict.
