# Calls that waited for a range held memory outside every bound

**Symptom.** With 32 slots, 320 calls that had each spent 64 KiB waited for an overloaded range at once.

**Cause.** Slots bound the memory of small calls, and a call in the bulkhead's queue gives up its slot. Only the connection limit remained: 640 MiB for 10,000 connections.

**Fix.** The calls that give up their slots hold at most an eighth of `--max-in-flight-bytes`, which is 2,000 payments. Further ones keep their slots while they wait.

**Test.** `TestCallsWithoutASlotHoldBoundedMemoryInTheBulkhead`.
