# One wrong clock put the cluster time ahead

**Found by** a model reviewing the [cluster time](../cluster-time.md), before its release.

The time never decreases, so an error that 0.3.0 corrected at the next round now stays. Time to Live then deletes early, and above 15 minutes writes are refused.

## A fast monotonic clock

**Cause.** The time gained at least 99% of the elapsed versions, which are the leader's monotonic clock. Linux lets a time daemon run that clock up to 10% fast to correct a slow wall clock, and chrony's default limit is 8.3%. So a leader whose clock was being corrected by an hour would put the time 53 minutes ahead. In the simulation, 10% gave 2.7 s in 33 s.

**Fix.** Within a second of the median, the time may lose 10%. A rate error adds at most 0.1 s between two rounds, so it stays in that range. A step back leaves it at once, and still costs 1%. Tokens are safe if most clocks really run slowly, because their buckets are also retained by wall time, as in 0.3.0.

**What remains.** While the time is over a second ahead for another reason, such a leader increases the offset.

**Test.** `TestFastMonotonicClockOfTheLeaderDoesNotAdvanceTheClusterTime` in `internal/store/sequencer`.

## The node that creates the cluster

**Cause.** The first leader is the only voter until it has recruited the others, so its own clock was a majority. That estimate was still in force at the first order record. With that one clock an hour ahead, a new cluster of three was an hour ahead. A restore creates its cluster in the same way, and would then have expired an hour of items.

**Fix.** Until the first record, a round needs a majority of the voters that the cluster is created with.

**Test.** `TestWrongClockOfTheFirstLeaderDoesNotSetTheClusterTime` in the same package.
