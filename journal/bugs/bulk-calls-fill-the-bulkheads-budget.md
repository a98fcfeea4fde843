# Bulk calls that waited for an overloaded range delayed the calls on other ranges

**Found by** a simulated node with 64 slots and an overloaded range, on which nine clients sent calls that cost 8 MiB each.

**Symptom.** Of 2,000 small calls that read no overloaded range, 38 were throttled, and their p99 rose from 2 ms to 712 ms.

**Cause.** The [bound on the memory of waiting calls](bulkhead-memory-unbounded.md) also counted bulk calls, so a few of those exceeded it. Every small call in the bulkhead's queue then kept its slot, until no slot was left.

**Fix.** That bound counts only small calls, since a bulk call already holds its part of `--max-in-flight-bytes`. All 2,000 calls now succeed, with a p99 of 2 ms.

**Test.** `TestBulkCallsInTheBulkheadDoNotMakeSmallCallsKeepTheirSlots`.
