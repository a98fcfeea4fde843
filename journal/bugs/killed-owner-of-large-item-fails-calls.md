# The next owner of a large item refused a killed owner's calls

**Found** by a model testing the write path. After the kill of the owner of 370 kB lists, its unanswered calls ended as `OutcomeUnknown` long before their deadline. No answer was wrong.

**Cause.** A queue has three limits: actions, chunks and attributes. The [earlier fix](killed-owner-calls-refused.md) exempted a call whose sender is in doubt only from the first.

**Fix.** All three use `call.isInDoubt`.

**Cost.** After a kill, new calls on large items wait behind the unanswered ones.

**Test.** `TestKillOfTheOwnerOfALargeItemFailsNoAcceptedCall` in `internal/table`.
