# Two equal writes of the Java SDK can share an invocation id

**Found by** a model testing the clients. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** With the Java SDK v2, equal writes at a high rate are acknowledged and silently dropped.

**Cause:** internal/table/token/token.go names a call by its fingerprint and invocation id alone. journal/token-design.md knows of the 48 bits, but the fingerprint separates only different requests. A request marked attempt=1 replays the record of another attempt=1 with another X-Amz-Date, although the SDK never sends that for one call.

**Test:** [`clients/java_invocation_ids_collide.py`](../../test/known-issues/clients/java_invocation_ids_collide.py) is expected to fail.

**A possible fix.** The record could store the date of an attempt that says `attempt=1`. Another first attempt with another date is then a new call, and needs a key of its own. That changes the record's format, and must not double a write that a signing proxy has repeated with a new date.
