# Writes to an item of 1,000 counters were paced

**Found by** a model reviewing the [bound on wide writes](wide-item-write-memory.md), which caused it. No release has it.

**Symptom.** Beside small puts, updates of 7 kB items with 1,000 counters fell from 1,080 to 270 a second.

**Cause.** The charge for their attributes made each update a bulk call.

**Fix.** A call pays for attributes only if its items have over 2,048 in total, beyond the first 256 of each. In 12 s on a loaded machine, 32 clients made 5,575 such updates before the bound, 3,587 with it and 6,786 after this fix (one run each). The peaks of the wide transactions were 1,490 and 1,443 MiB, and that of the hot item 1,458 MiB.

**Test.** `TestWriteToItemsOfOrdinaryWidthIsASmallCall`.

**Cost.** A write can hold 160 KiB that it has not paid for.
