# The nodes of a hot key exchanged large ranges for ever

**Found** in the placement model, with 13 GB a node, uniform writes and one hot key. Twelve nodes started about 100 moves of 258 MiB a minute under a steady load. No answer was wrong. It was not reproduced with real processes.

**Cause.** The key's replicas give away ranges until the gain in writes equals the loss in bytes. Both terms are then large, so the noise in a range's own write rate decides the sign of their sum. A range left when its rate was measured high, and returned when it was measured low. The margin for noise assumed nodes near the mean.

[Two changes to the refill](../refill-rate.md) made that worse. A node that lacks bytes now takes several ranges at once whatever its load, and the sources of those copies get 50% of their cores.

**Fix.** A move to a busier node must still gain if the range's rates are 1.5 times the measured ones. Moves to a less busy node are unchanged.

| Build | Moves in minutes 5 to 7, summed over 24 runs | Worst run |
|---|---|---|
| With the earlier rule for a node that lacks bytes | 1,995 | 195 |
| Before the fix | 3,002 | 440 |
| After it | 49 | 22 |

The runs have 6, 9, 12 or 21 nodes, and a key with 0.6 to 2.4 times a node's other writes. The busiest node's writes rose in none of them.

**Test.** `TestNodesOfAHotKeyStopExchangingLargeRanges` in `internal/store/placement`.
