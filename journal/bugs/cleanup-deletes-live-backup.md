# The manual's cleanup of an old source deleted the live backup

Found by a model testing the store. No release had this instruction.

**Symptom.** After a start from an older data directory, the documented cleanup of the old source also removed the files of the running cluster, and a verified second was lost.

**Cause.** The manual selected each checkpoint that "contains the old source". A cluster that loses commits gets its first source with a suffix, so its checkpoint contains that text too.

**Fix.** The manual gives a command that matches the whole `Source` field. Run as written in the same case, on a directory, it removed only the old chain. The steps for a bucket were not run.

**Test.** `TestDocumentedCleanupSelectsOnlyTheOldSource` applies the manual's pattern to checkpoint files.

**Cost.** None.
