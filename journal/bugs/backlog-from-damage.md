# One corrupt block stopped all tables

Found by a model testing the store.

**Symptom.** On `lamina dev`, about six minutes after one block of one table was damaged, every write was throttled. Reads failed later too.

**Cause.** Each compaction that included the block failed, and no replica could repair it. Level 0 grew until its backlog shed commits and then stalled the node. A stalled node runs no repair either.

**Fix.** While a node has damage, its compaction backlog sheds and stalls nothing.

**Test.** `TestDamageWithoutAnotherReplicaStallsNoOtherKey`.

**Cost.** Until the damage ends, level 0 grows with each flush, so reads slow down and overwritten rows keep their space.
