# A ConditionCheck read every chunk of a fragmented item

**Found by** a model reviewing the [compaction of such items](compaction-reads-time-out.md). No release has it.

**Symptom.** A transaction with 99 checks of a small attribute, on items that 0.2.0 had fragmented, took 3.5 s instead of 0.02 s. With four clients most attempts timed out, and retries made no progress. After the first fix, checks in a hot item's group still did so: with four such clients 29 of 36 attempts timed out, as did 48 of 77 other writes of that item.

**Cause.** Every action loaded a fragmented item, so that its change could compact it. A check changes nothing, so the item stayed fragmented. A group also loaded any item that two of its calls shared, since they might see each other's changes.

**Fix.** A check loads the chunks only if it would for any other item. A group skips those of a shared item if all its calls only check it, and none needs them.

**Tests.** `TestConditionCheckOfAFragmentedItemReadsNoChunk`, `TestConditionChecksInOneGroupReadNoChunk`. `TestGroupsOfChecksOnChunkedItemsGiveTheAnswersOfSerialCalls` compares random groups with serial calls on unchunked items.
