# A test's drain timed out just after a restart

**Found by** a model repeating the tests with the race detector on overloaded cores.

**Symptom.** In `TestClusterGrowsDrainsAndRecovers`, `lamina drain` once reported that it had not started, because the three other log nodes were down.

**Cause.** After a restart, the test waited only until the new node had joined. The drain waits for the other nodes' logs, but only for its default `--timeout` of 5 s. In a repetition under the same load, several elections followed, and one of those nodes joined 4.7 s after the command's start. The message does not prove that the nodes were down for all 5 s, or that the drain had not started: it [could come from an earlier attempt](drain-reports-not-started.md). Without the race detector, 26 of 26 restarts accepted the drain within 0.5 s.

**Fix.** That one drain has `--timeout=1m`. A first fix gave one minute to every successful command in the tests of `cmd/lamina`, and to four refusals. A model reviewing it found that less strict, so those have their default timeout again.
