# Tokenless writes that were unsafe to repeat were accepted

**Found by** a model testing the store.

**Symptom.** 33 of 490 random unsafe updates were accepted without a token, such as `SET held = available, available = :zero`. A retry applied them again.

**Cause.** The static rule examined only the expressions, and missed these forms.

**Fix.** The write is also [evaluated on its own result](../error-exit.md#tokenless-writes), and refused if that would change the item again.

**Test.** `TestAcceptedWriteWithoutATokenIsSafeToRepeat`.

**Cost.** Such writes now need a token, or a tag on the table.
