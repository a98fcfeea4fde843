# A schema call ignores an item write's key

**Found by** a model testing the clients. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** DeleteTable under an Idempotency-Key that a PutItem has used is executed instead of refused, and lookup does not find a schema call.

**Cause:** internal/table/control/call.go gives the tokens of schema calls a namespace of their own, which the manual does not mention and LookupToken does not read.

**Test:** [`clients/schema_call_ignores_used_key.py`](../../test/known-issues/clients/schema_call_ignores_used_key.py) is expected to fail.
