# Backups kept the writes that an operator had given up

Found by a model testing the store.

**How it showed.** After `lamina accept-outdated`, about half of 200 balances differed between a table and a new backup of it.

**Cause.** That command and `discard-ranges` change rows without a commit, so the chain continued from its old snapshot.

**Fix.** The change feed reports lost history at either change, and the backup starts a new chain.

**Test.** `TestIncarnationStartsWhereAnOperatorHasGivenUpWrites` in `internal/store/feed`. The chain now ends at each [incarnation](../incarnation.md).

**Cost.** A gap from the command until the new snapshot is complete.
