# A compaction could store an empty value

Found by a model that compared Pebble v2.1.7 with its later fixes (Pebble issue 6253).

**Symptom.** After one `EIO` or one flipped bit, a compaction succeeded, and an older snapshot read 0 bytes for a value of 100. Current values were not affected.

**Cause.** Compactions put superseded values that a snapshot still needs into value blocks. If the read of such a value was the last of a compaction's input, Pebble overwrote its error.

**Fix.** Compactions write no value blocks. Those of earlier releases hold only values that no later snapshot sees.

**Test.** `TestFailedReadOfACompactionChangesNoOlderValue`.

**Related.** The guard that abandons an ingestion after a failed read searched the stack for a function's name, so a rename would have disabled it silently. `runIngestion` now records its goroutine (`TestFailedReadAbandonsOnlyTheIngestionOfItsGoroutine`). A flag for the whole database would let the failing reads of clients abandon each repair of their damage.
