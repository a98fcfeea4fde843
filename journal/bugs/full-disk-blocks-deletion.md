# A disk that another program fills blocks deletions too

**State.** Open.

**Symptom.** Another program takes every free byte of a single node's disk for 22 s, including those that the node frees. A deletion then times out, so the space must be freed outside the store. After a single fill, the deletion commits.

**Cause.** The reserve is only a threshold of admission, and nothing allocates it. A deletion needs space in the logs before it can free any.

**Attempt.** A prototype allocated the reserve as files, and deleted one whenever under 256 KiB was free. The other program took that space too:

| Files | Pause between deletions | The deletion of the rows |
|---|---|---|
| 1 or 3 | None | Times out |
| 3 | 5 s | Times out |
| 3 | 12 s, so that one outlasts the other program | Commits |

So such files only bridge a fill of a bounded length, and would take up to 2 GiB on every node. A release on demand is no better, since background trimming sends cleanup commits all the time. A fix needs both logs and the deletion's flush to write only into space that they already own. A volume of the store's own avoids the fault.

**Test.** `TestDeletionCommitsOnADiskThatAnotherProgramFilled` in `internal/store`, an expected failure. It does not cover a [reserve that is smaller than the writes between two admission rounds](../simulation.md#the-full-disk).
