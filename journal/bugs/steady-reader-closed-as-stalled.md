# A slow but steady reader is closed as stalled

**Found by** a model testing the limits. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** A client that reads a large response at 600 kB a second is closed as stalled.

**Cause:** transferBytes (internal/api/connection.go) measures the time in one Write of 128 KiB. Linux reports a full socket as writable only when a third of its send buffer is free, and that buffer grows to 4 MiB. So a Write blocks for over the 1 s of stallTimeout even if the client reads several times 128 KiB a second, and abortStalledTransfers (connections.go) ends it.

**Test:** [`limits/steady_reader_closed_as_stalled.py`](../../test/known-issues/limits/steady_reader_closed_as_stalled.py) is expected to fail.
