# An upgrade soon after a forced recovery expired valid positions

**Found by** a model testing the fixes of stream positions.

**Symptom.** Cursors and iterators that 0.4.0 had issued after its recovery expired, and a new child shard repeated 10 consumed records.

**Cause.** Applying an entry set `ExpiresPositions` and `RevertsRanges`, and the new release applies again the entries after its snapshot. Voters with different snapshots could also disagree.

**Fix.** The entry that starts an incarnation has a flag, and only that sets them.

**Cost.** One bit of the entry's clock reading, within version 5 of the data directory.

**Test.** `TestOnlyEntriesOfThisReleaseExpirePositions`.
