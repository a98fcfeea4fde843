# A large transaction could be overtaken by the next one of its series

**Found by** repeating `TestTransactionsOfASeriesAreOrderedAsTheyWereCommitted` on busy cores. It failed in 1 of about 1,000 runs.

**Symptom.** Two transactions of a reservation series were ordered before the large one that preceded them. A transaction that depends on its predecessor then aborts and is repeated, so this cost time and gave no wrong answer.

**Cause.** A batch released its successors just before it queued its submission. That is safe on the event loop, but a bulk batch runs on a goroutine of its own.

**Fix.** The batch queues its submission first.

**Test.** No deterministic one, since no fixture can pause a goroutine between those two steps. With a sleep of 10 µs inserted after the release, the test failed in 20 of 20 runs before the fix, and in none of 20 after it.
