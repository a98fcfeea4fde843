# A hot item's groups took an API node past 2 GiB

**Found by** a model testing the store.

**Symptom.** Transactions that shared one small hot item, and changed small attributes of their own large items, took its owner to 2.6 and 2.8 GiB.

**Cause.** A group was bounded only by its 4,096 actions. It loaded every chunk of their items, used or not, outside admission control.

**Fix.** A group skips the unused chunks of an item that only one of its calls has. It takes no further call once it loads 8 MiB, and a node's groups share 128 MiB. The same two loads peaked at 386 and 367 MiB, with no failed call.

**Test.** `TestGroupReadsABoundedNumberOfChunks`.

**Cost.** Groups of large items are smaller.
