# Stream pages took more memory than they were charged

Found by a model testing the clients.

**Symptom.** 512 readers of a backlog of items with 200 small attributes took an API node to 1,941 to 2,488 MiB. Readers of plain items also passed 2 GiB in some runs.

**Causes.**

- A page was charged by its stored bytes, but each attribute of both images is decoded and encoded.
- Every GetRecords and Scan took a pooled response buffer of up to 4 MiB before it waited for admission. A heap profile showed 600 MB of such buffers beside 195 MB of admitted calls.
- A page with no predicted backlog, or of recent records, read 1 MiB before it was admitted. The scan of an `AT_TIMESTAMP` seek was never charged.

**Fix.** A page is charged for its attributes before it is decoded, and waits again if that memory is missing. Attributes in chunks are charged once they are loaded. JSON beyond 2 MiB is charged as it is written, and a refusal ends the page early. The large buffer is taken when encoding starts. Without a reservation, a page or a seek reads at most 128 KiB.

| Peak with 512 readers, single runs | Before | After |
|---|---|---|
| 200 attributes | 2,096 MiB, 981 pages | 1,081 MiB, 1,502 pages |
| One string of the same size, new iterators | 1,772 MiB, 3,453 pages | 393 MiB, 5,615 pages |

**Tests.** `stream_cost_test.go` in `internal/api/protocol`, and `TestPageHoldsNoLargeBufferBeforeItsAdmission` in `internal/api`.

**Cost.** A page above 128 KiB that follows no full page takes one more store round trip. A long seek is a bulk call, so it can be delayed or throttled.
