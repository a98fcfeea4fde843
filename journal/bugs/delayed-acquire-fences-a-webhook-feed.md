# A killed webhook feed ended its successor

**Symptom.** The only running instance of a webhook feed exited with "another instance of this feed has taken over". No transaction was lost or repeated. It occurred with real processes, while feeds were killed and an API node was paused for 8 s.

**Cause.** An instance acquired the cursor's item with an unconditional `UpdateItem`. That of a killed instance waited in the paused API node, and committed after its successor's.

**Fix.** The update requires the owner that the instance last read. If that fails, a live instance reads again and repeats it.

**Test.** `TestDelayedAcquireOfAKilledInstanceDoesNotFenceItsSuccessor`.

**A later review** found that the acquisition removed the item's revision. After a lost reply an instance acquires from itself, so a delayed attempt of that succeeded at any later time. A delayed save could then move the cursor back, and a restart would repeat transactions under new keys. An acquisition now has a revision like a save (`TestDelayedAcquireAndSaveDoNotUndoALaterSave`). No run met this.
