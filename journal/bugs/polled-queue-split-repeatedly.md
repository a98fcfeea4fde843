# A polled queue offered split keys in every period

Found by reading, and reproduced on the samples of one period. Never released.

A queue's range has deletions at its head, insertions at its tail, and scans at its start. Those gave three load split keys, after one period. Its head and tail then move into the last part, where the same happens again. The parts left behind are too small ever to be merged, and each scan must cross them.

**Cause.** A part counted as steadily used if it had early and late samples. That also holds for the keys that a tail has just passed, and for the gap between two tails.

**Fix.** In the order of their keys, early and late samples must alternate in each part but the last.

**Test:** the polled queue in `TestOnePeriodDividesOnlyASteadyLoadIntoManyParts`.
