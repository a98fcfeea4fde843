# The test of an import's resumption failed now and then

**Found by** a model repeating `TestImportResumesAfterCrashes`. It failed 2 of 300 runs, and 9 of 300 once an import had one more commit.

**Cause.** The test was wrong. It crashed each node as soon as either of two files had progressed. So five nodes in a row could crash during one step of the other file, which fails an import, as documented.

**Fix.** Every second node crashes only once each job has progressed. The files, the faults, the seed and the checks are the same. None of 1,400 runs failed, and each took 6 to 14 nodes.
