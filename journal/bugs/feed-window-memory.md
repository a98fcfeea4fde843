# The change feed held 64 batches of any size

**Found by** a model reading the feed, and shown on the simulated network.

**Symptom.** The backup's reader pulled 64 batches before it visited the first. With 40 batches of 1 MiB it held all 40 MiB, and a batch can have 10 MB.

**Cause.** Order records have no batch sizes, so the window counted batches.

**Fix.** The reader counts the bytes that arrive. From 16 MiB on it pulls only what the next order record needs, and visits and frees the complete records. One order record, and one response of about 4 MiB or one batch from each log node, can still come on top.

**Test.** `TestLargeBatchesAreNotPulledFarAhead`.

**Cost.** A window of over 16 MiB has fewer pulls in parallel. Not measured.
