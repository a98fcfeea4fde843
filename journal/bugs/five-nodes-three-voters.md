# `lamina cluster` gave five nodes three voters

Found by a model testing the store.

**Symptom.** With `--store-nodes 5`, the loss of two nodes' disks left no leader, although five nodes should tolerate two failures.

**Cause.** The command chose five voters only from six nodes.

**Fix.** It does so from five. An existing cluster keeps its voter count.

**Test.** `TestFiveStoreNodesGetFiveVoters`.
