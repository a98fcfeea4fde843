# After a slow clock, Time to Live deleted items whose value it must ignore

**Found** by a model testing the confirmed time, before its release. The clocks showed 1970 for 4 s, and items with the values 1 and 3600 were deleted.

**Cause.** A value expires only if it is at most five years past. Both bounds came from the confirmed time, which keeps a low reading for up to two minutes.

**Fix.** The lower bound comes from the cluster time, which never decreases. So each bound uses the time that deletes less.

**Test.** `TestConfirmedTimeThatIsBehindExpiresNoIgnoredValue` in `internal/table/expiry`.
