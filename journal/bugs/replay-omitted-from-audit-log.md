# A replay could miss the audit log

Found by a model testing the store.

**Symptom.** A transaction wrote an ordinary table and then an audited one. Once the first table was deleted, its replay succeeded without an audit entry. The replay changed no item.

**Cause.** Binding stops at the first invalid action, and only the bound actions decided on the entry.

**Fix.** After a refusal, the remaining actions' tables are looked up too. That covers PartiQL.

**Test.** `TestReplayIsAuditedAfterAnEarlierActionsTableIsDeleted`.

**Cost.** A refused call reads one descriptor for each remaining action whose table is not cached. Such a call on an audited table now has an entry too.
