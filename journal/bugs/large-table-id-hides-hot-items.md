# The status missed the hot items of a table with a large id

Found by a model testing [an unreleased fix](token-names-reused-table-id.md).

**Symptom.** After `lamina accept-outdated`, an item of a new table with 350 reads a second was never listed as hot. The same held after `lamina discard-ranges`.

**Cause.** The store sampled six bytes of a key. After an id of three or more bytes, they lack the 19 bits of the hash that name the item's segment.

**Fix.** A sample includes three bytes of the hash after an id of any length.

**Test.** `TestHotItemIsFoundForEveryTableID`.
