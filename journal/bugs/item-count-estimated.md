# ItemCount was an estimate below its documented limit

**Found by** a model testing the store.

**Symptom.** Three tables of 20,000 items reported 20,000, 19,974 and 20,038.

**Cause.** Each of 64 segments stopped by itself at about 400 items, so one segment above the mean made the total an estimate.

**Fix.** Unfinished segments are read on while fewer than 25,600 items have been read in all. A large table reads no more than before.

**Test.** `TestItemCountIsExactWithUnevenSegments`.
