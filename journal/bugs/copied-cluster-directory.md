# Commands on a copied directory acted on the original

Found by a model testing the store.

**Symptom.** `lamina drain --data-dir COPY` removed a node from the running original. `lookup` and `verify` answered from it.

**Cause.** The copy of a `lamina cluster` directory has the original's addresses and certificates.

**Fix.** A command connects only while a process holds the lock of that directory, or of one of its nodes. A comparison with the path in `nodes.json` would have missed the reverse case, in which the copy runs and the command names the original.

**Test.** `TestCommandsOnACopiedDirectoryDoNotReachTheOriginal`.
