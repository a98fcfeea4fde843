# A batch of wide items took gigabytes

Found by a model testing the store.

**Symptom.** Four clients read one attribute of 100 items with 130,000 attributes each. The API node reached 2,377 MiB.

**Cause.** A decoded attribute takes many times its stored bytes, and the batch kept every decoded item until its end.

**Fix.** An item is dropped once it is projected. The same load reached 436 MiB. Decoding such items still takes more CPU than they are charged.

**Test.** `TestBatchRetainsOnlyProjectedAttributes` in `internal/table/read`.

**Cost.** None.
