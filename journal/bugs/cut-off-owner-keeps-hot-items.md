# An API node that cannot commit keeps its hot items

**Found by** a model testing partial faults. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** One API node that cannot reach the log nodes stalls the other API nodes' writes to its hot items for 4 to 5 s.

**Cause:** AnswerProbe (internal/table/hotkey/peer.go) gets a read version and reads, but commits nothing. So the owner passes each probe, and keeps its queues until its heartbeat is 4 s old and the summary shows that.

**Test:** [`leads/hot_item_owner_cut_off_from_log_nodes.py`](../../test/known-issues/leads/hot_item_owner_cut_off_from_log_nodes.py) is expected to fail.

**Symptom:** One API node that cannot reach the chunks of a large hot item makes the healthy API nodes fail their writes to that item.

**Cause:** listProbeKeys (internal/table/write/forward.go) has the heads and the token shards, but no chunk, so the owner passes each probe. The sender then forwards to it again until the deadline (internal/table/outcome/outcome.go). If the unreachable replicas also have a range of tokens, the probe fails on that, and the queues move.

**Test:** [`leads/hot_item_owner_cut_off_from_chunks.py`](../../test/known-issues/leads/hot_item_owner_cut_off_from_chunks.py) is expected to fail.
