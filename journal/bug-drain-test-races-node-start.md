# A test drained a node before the others had started

**Found by** a model repeating the tests with the race detector on overloaded cores.

**Symptom.** In `TestClusterGrowsDrainsAndRecovers`, `lamina drain` once answered that the three other log nodes were down. The store's refusal was safe.

**Cause.** After a restart, the test waited only until the new node had joined. The drain waits for the other nodes' logs, but only for its default `--timeout` of 5 s. In a repetition under the same load, several elections followed, and one of those nodes joined 4.7 s after the command's start.

**Fix.** In the tests of `cmd/lamina`, a command that must succeed has a timeout of one minute, as have this test's four calls that the leader must refuse. The assertions are unchanged, and the drain still starts at once.
