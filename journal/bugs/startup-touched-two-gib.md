# Some starts made 2 GiB resident

Found by a model testing the store.

**Symptom.** About one start in a few hundred of 0.2.0 peaked above 2 GiB before it served a call.

**Cause.** The node allocated 2 GiB only to advise huge pages for the address range. Go clears the whole of an allocation whose first page was used before.

**Fix.** The range is allocated in pieces of 32 MiB, so only the first can be cleared. In 1,948 starts, the highest peak was 74 MiB.

**Test.** `TestBallastIsNotResident` in `internal/platform/runtimetune`, which starts from a heap that ends in used memory.

**Cost.** None.
