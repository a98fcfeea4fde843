# Hot index values could fill a table's descriptor

Found by a model reading the code.

**Symptom.** In a test of a table with 20 indexes and names of 255 bytes, bucket counts filled the descriptor to its 100 kB limit, and a stream's shards could not be added. Counts never shrink, so that would last.

**Cause.** The limit of 2,000 hot values takes 52 kB, and assumed a definition below about 42 kB. A stream's own descriptor stays near 70 kB with 1,024 shards.

**Fix.** Bucket counts stop growing when less than 16 KiB would remain.

**Test.** `TestBucketCountsLeaveRoomForOtherDescriptorChanges` in `internal/table/catalog`.

**Cost.** A table whose definition exceeds about 31 kB spreads fewer than 2,000 hot values.
