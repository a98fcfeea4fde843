# Updates fragmented an item until its writes failed

**Found by** a model testing the store.

**Symptom.** An account of 75 kB kept a sliding window of payment ids. After 6,239 payments, most further ones got `InternalServerError`. Crafted puts reached that state in 20 calls, and left an item that could not be deleted. Such an item also kept Time to Live from deleting 24 others.

**Cause.** An update that kept the item's length kept all its small chunks, and gave the new bytes one more. Each chunk takes 8 bytes in the head, the stream record and the entry of dropped chunks, so these passed the store's value limit. A sweep deletes 25 items in one transaction, and formed the same group on every retry.

**Fix.** Small chunks are also merged when the mean chunk is below 4 KiB, which bounds their count by the item's size. The next change of an item that already has over 500 chunks first rewrites it whole, in the same transaction. Dropped chunks are queued in entries of at most 4,096, and collected in transactions of bounded size. A sweep retries a failed group item by item, and reports and skips an item that cannot be deleted.

**Tests.** `TestSlidingWindowKeepsFewChunks`, `TestFragmentedItemAcceptsEveryWrite` and `TestUndeletableItemDoesNotStopTimeToLive`.

**Cost.** One update in some dozens rewrites the small chunks. No format changed. After 7,000 payments GetItem took 6 ms, against 39 ms after 6,239 before (one run each, on a busy machine).
