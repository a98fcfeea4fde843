# A flush failed on a file system without hard links

**Found by** a model reviewing the catch-up, and shown with a simulated file system.

**Symptom.** Every flush failed where 0.2.0 had worked.

**Cause.** A flush links its files into its history. Pebble's ingestion falls back to a copy, and this link did not.

**Fix.** It uses the same function, `vfs.LinkOrCopy`.

**Test.** `TestFlushKeepsItsHistoryWithoutHardLinks`.

**Cost.** One more copy of each flushed file on such a file system.

**Limit.** That function does not copy after a permission error, which is how FAT refuses a link. Pebble's ingestion fails there in every release.
