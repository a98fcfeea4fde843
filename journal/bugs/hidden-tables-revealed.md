# GetRecords and LookupToken revealed hidden tables

Found by a model testing the store.

**Symptom.** A key with no rights sent iterators with guessed stream ids, and the denials named the tables. A key with the pattern `[^s]*` looked up a write to the deleted table `secret-payouts`, and got its item.

**Cause.** GetRecords read the page before it checked the right, and the descriptor cache ignored the iterator's table name. LookupToken tested for a right on all tables by matching the name `*`, which negated ranges match.

**Fix.** The right on the iterator's table is checked first, and a cached descriptor must have that name. A denied call therefore also leaves the consumer metrics alone. The token of a deleted table needs the pattern `*` itself.

**Test.** `internal/api/protocol/hidden_table_test.go`.

**Cost.** GetRecords decodes its iterator twice.
