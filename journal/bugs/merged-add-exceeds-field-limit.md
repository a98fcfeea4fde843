# A merged add above the store's limit failed its whole group

**Found** by a model testing contended writes. In 3 to 6 of 8 rounds, every call of a group got `InternalServerError`, although each was valid alone.

**Cause.** A field of a merged add keeps the exclusion of the first call that set it, and the constant of the last. The limit counted only paths and constants. So calls that each replaced the previous call's long constant by a short one exceeded `kv.MaxFieldsSize`.

**Fix.** The exclusions have a limit too. Above it the item falls back to an exclusive write, as it does above the other limits. A single add cannot reach it.

**Cost.** None measured.

**Test.** `TestMergedAddWithManyExclusionsEqualsSerialExecution` in `internal/table`.
