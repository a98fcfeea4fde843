# Pages, responses and stalled copies take unbounded memory

**Found by** a model testing the limits. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** 128 GetRecords calls take an API node above 3 GiB if a record's JSON is far larger than its item.

**Cause:** jsonBudget.allowsMore (internal/api/protocol/records.go) charges JSON only after it has been written, between two records, and never for the last record. A page of one such record is admitted for about 2 MB, so about 90 run at once, and each appends 35 MB to a buffer that grows by copying (records.go). Item reads call MeasureJSON and pay before they encode.

**Test:** [`limits/large_record_page_memory.py`](../../test/known-issues/limits/large_record_page_memory.py) is expected to fail.

**Symptom:** A flood of BatchGetItem calls takes a store node with a cache of 128 MiB to 2 GiB.

**Cause:** these reads are not bulk reads (see ../limits/batch_get_flood_fails_payments.py), so only their count is bounded. A heap profile has about 480 MB live: send queues of up to 32 MiB for each connection (internal/rpc/frame.go), and responses of up to 8 MiB for each worker (internal/store/storage/read.go), which are copied when their parts are joined and again into the queue. The rest is presumably their garbage, since the soft limit is half of the machine's memory whatever --cache-size is (cmd/lamina/store.go).

**Test:** [`deployment/read_flood_exceeds_store_memory.py`](../../test/known-issues/deployment/read_flood_exceeds_store_memory.py) is expected to fail.

**Symptom:** A storage node that copies a range from a replica with a hung disk keeps a minute of that range's writes in memory.

**Cause:** a page in flight clones every later mutation of its keys into laterMutations, with no limit (internal/store/storage/copy.go). The source still answers pings, so the page ends only after copyTimeout, a minute (copy_source.go), and is not hedged.

**Test:** [`leads/stalled_copy_source_grows_memory.py`](../../test/known-issues/leads/stalled_copy_source_grows_memory.py) is expected to fail.
