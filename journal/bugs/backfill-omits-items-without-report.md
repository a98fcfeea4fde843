# Nothing reports the items that a new index omits

**Found by** a model testing the manual's caveats. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** A new index becomes ACTIVE without the items whose key has another type, and nothing counts or names them.

**Cause:** internal/table/index/key.go treats an invalid key as a missing one, and maintenance/backfill.go counts neither.

**Test:** [`caveats/backfill_omits_items_without_report.py`](../../test/known-issues/caveats/backfill_omits_items_without_report.py) is expected to fail.
