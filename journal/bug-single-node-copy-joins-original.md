# A copy of a one-node cluster joins the original

**State.** Open; no fix has been tried.

**Found by** a model testing the store.

**How it showed.** A copy at another address, with the original in `--join`, read the original's value and wrote to its commit log.

**Cause.** From reading: `checkMove` accepts a move if a seed is a running member. For a sole member, that proves a copy.

**Fix to try.** Refuse a changed address if the directory names no other member.

**Test.** `test/known-issues/single_node_copy_joins_original.py` is expected to fail.
