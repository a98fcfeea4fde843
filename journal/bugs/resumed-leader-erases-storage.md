# A leader that resumed from a pause erased its storage

**Found by** a model testing the store, on real processes.

**Symptom.** After about one pause of 70 s in three, the former leader erased its intact storage and was refilled in full. No data was lost.

**Cause.** Another voter said that the node's next record was trimmed. The node then asked the leader for its position, and answered itself, from before the pause. It took the contradiction as proof that its rows were obsolete.

**Fix.** Sequencers drop records only up to the trim version, so such a position is stale. The node asks again. No storage was erased in 12 pauses.

**Test.** `TestStalePositionOfTheLeaderErasesNoStorage`.
