# A rolled-back cluster kept its backup source if its API nodes started late

**Found by** a model reading the code.

**Symptom.** The store started from older copies of its directories, and the API nodes over five minutes later. If the abandoned history had a later chain, `lamina restore` silently restored that history as the latest state.

**Cause.** Only a round of the running chain compared the location with the cluster. Once the store had dropped that chain's log, the round ended before the comparison.

**Fix.** Before each new chain, the coordinator looks for chains of its source that it does not know, or that go beyond its record by more than one round. It then takes a new source, so a restore asks for `--source`.

**Test.** `TestRolledBackClusterGetsANewSourceIfItsAPINodesStartLate` in `test/backup`.

**Cost.** A new chain first reads the checkpoints of the cluster's other chains. A rollback of under five seconds keeps the source; its new chain is then the latest.
