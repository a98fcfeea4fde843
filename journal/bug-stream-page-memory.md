# Stream pages take more memory than they are charged

**State.** Open; no fix has been tried.

**Found by** a model testing the clients.

**How it showed.** 512 readers of a backlog of items with 200 small attributes took an API node to 2,105 to 2,488 MiB in four runs. One run without extended pages reached 1,900 MiB. Plain items passed 2 GiB in 3 of 9 runs with new iterators, for an unknown reason.

**Cause.** From reading: `spendOnRows` charges by stored bytes, but the old image is stored as a difference, and each attribute of both images is decoded and encoded.

**Fix to try.** Charge for attributes and JSON size before the page is decoded.

**Test.** `test/known-issues/stream_page_memory.py` is expected to fail.
