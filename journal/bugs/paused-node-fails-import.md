# A pause of an API node failed an import

Found by a model testing imports. It came with [the final errors of a directory's listing](import-listing-omits-unmounted-files.md), and was in no release.

**Symptom.** If the only API node was paused for 22 s during the listing of a healthy directory, 17 of 20 imports failed with "the file system does not answer".

**Cause.** The 20 s timeout of a file system call expired during the pause, and a listing that has found an entry is not retried.

**Fix.** The timeout counts the ticks of a 1 s ticker, which drops those that the process misses. The listing's errors stay final. With the same pause, 0 of 12 imports failed.

**Test.** `TestPauseOfTheProcessIsNotAStall`.

**Limit.** A volume that does not answer for 20 s while the node runs still fails the import during its listing.
