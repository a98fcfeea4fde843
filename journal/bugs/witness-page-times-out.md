# A distant witness's status page times out

**Found by** a model testing the status. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** The status page of a node in a witness region says NOT HEALTHY, "reads from the store fail", on a healthy cluster with 16 consumed streams.

**Cause:** internal/status/consumer.go, readConsumers, reads each stream's descriptor in turn, within pageTimeout = 1 s (cmd/lamina/status.go).

**Test:** [`leads/witness_page_unhealthy_with_many_streams.py`](../../test/known-issues/leads/witness_page_unhealthy_with_many_streams.py) is expected to fail.
