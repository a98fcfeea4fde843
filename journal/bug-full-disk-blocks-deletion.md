# A disk that another program fills blocks deletions too

**State.** Open.

**Symptom.** Another program takes every free byte of a single node's disk for 22 s, including those that the node frees. A deletion then times out, so the space must be freed outside the store. After a single fill, the deletion commits.

**Cause.** The reserve is only a threshold of admission, and nothing allocates it. A deletion needs space in the logs before it can free any.

**Fix to try.** Allocate part of the reserve as a file. Delete it when a write fails for lack of space, and admit only cleanup commits until it exists again.

**Test.** `TestDeletionCommitsOnADiskThatAnotherProgramFilled` in `internal/store`, an expected failure. It does not cover a [reserve that is smaller than the writes between two admission rounds](simulation.md#the-full-disk).
