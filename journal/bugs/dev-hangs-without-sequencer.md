# `lamina dev` hung without its sequencer directory

**Found by** a model testing the store.

**Symptom.** With `sequencer/` missing, `lamina dev` neither served nor exited.

**Cause.** The node had other files, so it refused a new cluster, and waited for a leader to recruit it. A single node has none.

**Fix.** `lamina dev`, and the commands that open its directory, exit with an error that names the directory.

**Test.** `TestDevExitsWithoutItsSequencerDirectory`.

**Cost.** None.
