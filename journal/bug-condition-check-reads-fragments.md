# A ConditionCheck read every chunk of a fragmented item

**Found by** a model reviewing the [compaction of such items](bug-compaction-reads-time-out.md). No release has it.

**Symptom.** A transaction with 99 checks of a small attribute, on items that 0.2.0 had fragmented, took 3.5 s instead of 0.02 s. With four clients most attempts timed out, and retries made no progress.

**Cause.** Every action loaded a fragmented item, so that its change could compact it. A check changes nothing, so the item stayed fragmented.

**Fix.** A check loads the chunks only if it would for any other item.

**Test.** `TestConditionCheckOfAFragmentedItemReadsNoChunk`.

**Still open.** An item that two calls of one group share is loaded whole, even if both only check it. With four clients whose 99 checks shared a hot item, 29 of 36 attempts timed out, as did 48 of 77 other writes of that item. 0.2.0 failed about 40%. Any write of a checked item compacts it. Skipping the chunks when every call only checks the item has not been tried. `TestConditionChecksInOneGroupReadNoChunk` is expected to fail.
